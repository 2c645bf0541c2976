# While a large cluster is founded, a controller can warn of lost decisions

Status: open

Wrong advice. Seen once, as 50 brokers and three controllers were founded at `02be78cc`.

**How it shows.** A controller logged that the controllers had restarted and could not tell whether they had lost decisions, named a broker to start, and offered `hawser controller recover`.
None had restarted. Within that second another controller became active, unaided.

**Cause.** Not traced. The message is in `controller/src/waits.rs`.

**Tests.** None.
