"""A key is erased, and in the running leader's record of that, one bit turns the key into another that exists. A member joins before
any check has noticed, and is sent that database. The wrong key is gone from its copy. With --control no bit goes bad. Needs
python3-grpcio."""

from rig.bad_erasure import BadErasure
from rig.cluster import finish, pb, wait


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        leader, joiner = c.prepare()
        times_served = lambda: len(c.log(joiner, '"message":"serving"'))
        before = times_served()
        c.start(joiner)
        assert wait(lambda: times_served() > before or c.log(joiner, "is not sound"), 90), "it has not joined"
        print(c.log(joiner, '"message"')[-1])
        # A controller does this every 30 s. It takes the bad record out of the leader's database.
        assert c.ask(leader, "KV/Put", pb(f1="age"))
        assert c.ask(leader, "KV/Compact", pb(f1=wait(lambda: c.status(leader), 30)["revision"]))
        assert wait(lambda: times_served() > before, 90), "the member never serves"
        return not c.all_have_the_other_key()


finish(main)
