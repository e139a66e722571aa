"""Lists come in pages, in either direction."""

import pytest
from support.api import Api


@pytest.mark.parametrize("reverse", [False, True])
@pytest.mark.parametrize("size", [1, 2, 3])
def test_pages_hold_every_name_once_and_in_order(shared_cluster, size, reverse):
    api = Api(shared_cluster)
    pages = [api.ListHosts(page={"size": size, "reverse": reverse})]
    while token := pages[-1].next_page_token:
        pages.append(api.ListHosts(page={"size": size, "reverse": reverse, "token": token}))
    names = [host.spec.name for page in pages for host in page.hosts]
    assert names == sorted(["host-0", "host-1", "host-2"], reverse=reverse)
    assert all(0 < len(page.hosts) <= size for page in pages)
