# A watch stayed with a frozen controller

`baton migration watch` printed nothing more once its controller was frozen, although two others served.

The stream had no deadline and no keepalive, so silence looked like a lack of news.

The command line pings its controller every 5 s during a call, and goes to another if a ping is not answered in 5 s.

The reproduction of this name shows it. A watch can still be 10 s late, and other clients must set a keepalive of their
own.
