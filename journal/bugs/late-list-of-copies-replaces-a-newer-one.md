# A host's old list of copies could replace its newer one

An independent review found this by reading. A controller that was slow could store a host's list of unrecorded copies
after another had stored a newer one. A copy that runs was then not listed, or one that had gone was listed for good.

A list named neither its run nor its place among that run's lists.

It now carries both, and the store keeps them. An older list is dropped, and whatever is written from a list is
conditional on the stored one. An agent that has ever listed a copy sends its list to each new controller.

`LateRequestTest.AListOfCopiesDoesNotReplaceANewerOne` shows it.

Each change of a list is now a write, even if nothing that is stored differs. Lists of older agents are not ordered.
