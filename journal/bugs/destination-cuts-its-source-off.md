# A destination could cut its source off from the controllers

A host that was taken over aborted 60 attempts, each with an explanation of 2 MiB. Their honest source dropped its own
stream each time that it attached.

The source passed each explanation on whole, and together they were more than it lets itself queue.

Every frame is bounded as it is decoded. An explanation and its advice are cut to the 1.5 KiB that a controller keeps,
the list of devices to 256, and times to an hour.

`tests/reproductions/security/destination-cuts-its-source-off.py` shows it, and
`Frame.KeepsNeitherALongExplanationNorAnUnknownField` shows the cut.

It costs nothing, since a controller cut them to that size anyway.
