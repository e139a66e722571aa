# A VM that died beside its agent restarted on a cordoned host

**How it showed.** A VM's process died while its agent was being restarted, and it started again on the cordoned host, though another was empty. Found by an independent record of clients' requests.

**Cause.** A controller sent a VM elsewhere only if it had been running under the very run that asked. So it also stayed if its host had first reported it as down. `vm restart --elsewhere` and a drain's restart had the same condition.

**Fix.** It is enough that the present epoch's process has run. A new agent asks only once it is registered on the storage, since that is the next host's proof that the process has ended.

**Test.** The script of this name, and `RestartedAgentTest`.
