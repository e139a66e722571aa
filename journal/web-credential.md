# A credential for the web page

The page needs one, and a person with a browser must be able to use it. These were weighed on paper; only the last was built.

| Option | Against it |
| --- | --- |
| A client certificate in the browser | Converting to PKCS #12 and importing differs in every browser, and an operator's key would sit there |
| One secret in a file at the controller | Names nobody, never expires, and must be copied to every controller and user |
| A random token from an API call | Controllers must share and expire tokens, and the page is needed most when the store is down |
| **A statement signed with the user's key** (CMS) | The link is long, and cannot be withdrawn before it expires |

The pass travels in the link's fragment, which the browser never sends, and then in a header. There is no cookie, so
nothing to forge a request with.
