# What each of the relay's three ideas gains alone

**Question.** Fixed followers, a tick and a fetch interval together took the relay's p99 at 25 MB/s a node from 61-82 ms to 29-47 ms.
Which of them matters? One host cannot tell, because a packet on loopback costs neither a tunnel's CPU nor a round trip.
