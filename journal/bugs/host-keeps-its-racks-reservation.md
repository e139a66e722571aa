# A host could keep its rack's reservation for ever

A host that was taken over armed one attempt, so that no deadline ended it, and never gave up its bandwidth reservation.
The rack's other hosts were told to give way for as long as it liked.

A controller granted a reservation to any host that was the source of an attempt, for as long as it asked.

It now grants one only while some migration from that host is less than 5 s past its deadline.

`tests/reproductions/security/host-keeps-its-racks-reservation.py` shows it.

An honest source has stopped by then, so it costs nothing. Until then a liar can hold the reservation, as an honest host
with a large VM can.
