# Reloading certificates

**Problem.** A node read its TLS files once. With a certificate that had 30 s left, every new connection failed after that time,
although a renewed file was in place. SIGHUP, which operators send for a reload, ended the process. The HTTP listener also loaded
its own copy of the files.

| Option | Result |
| --- | --- |
| SIGHUP only | Renewal tools in containers cannot send it. Not measured. |
| inotify, or modification times | Kubernetes replaces a symbolic link above the file, and network file systems send no events. Not measured. |
| Compare the contents every second, and on SIGHUP | **Chosen.** It reads three small files, outside the node's pools. |

- A renewal writes the key and the certificate separately, so a poll acts only on contents that the previous poll has read too.
- A refused replacement is tried at every poll, because a certificate can become valid later.
- The earlier reader of `tls_ca_file` skipped an incomplete last certificate. At a reload that would silently remove an authority, so it is now an error.
- Another node's certificate passes every check of the chain, but clients refuse its name. So a replacement must keep the advertised host.
- Open connections are kept. Closing them would cause elections at every renewal.

An expiry is announced for a quarter of the lifetime, and for 30 days at most. A fixed period would warn permanently about short-lived
certificates, which tools commonly renew when a third is left.
