# `consume` and links made no progress on a slow network

**Found by** a model-written tester, with `slow_network_stalls_consume.py` and `slow_network_stalls_link.py`.

**Symptom.** At 5 to 10 Mbit/s, the client received tens of megabytes and delivered nothing.

**Cause.** A response of 8 MiB had 10.5 s, although its bytes kept arriving. Each retry started it again.

**Fix.** The timeouts of a connection's requests restart whenever bytes arrive, or a full send buffer takes more. Any other write shows nothing,
since the kernel accepts it for a silent peer too. `consume --until-end` does not give up while a part of a Fetch response has arrived.

That did not suffice for the link. Its nine copiers shared the network, so none finished its first response for minutes, and its connection to the
target closed as idle meanwhile, which discarded the response. A copier now opens that connection again. Its responses start at 256 KiB, double while they take
under 2 s, and halve above 4 s.

**Tests.** `response_that_keeps_arriving_outlasts_the_request_timeout` and `response_limit_follows_the_speed_of_the_network`.

**Cost.** One lock and one clock read for each read of the socket. A copier reaches 8 MiB after five fetches. Not measured.
