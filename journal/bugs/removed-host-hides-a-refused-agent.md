# A removed host hid an agent that was refused its name

An agent was refused the name of a removed host, and `baton host list` did not show that, since it left out every host that was removed. A tester found it.

A removed host is now listed for as long as an agent is refused its name. `ARemovedHostIsListedWhileAnAgentIsRefusedItsName` shows it. It costs nothing.
