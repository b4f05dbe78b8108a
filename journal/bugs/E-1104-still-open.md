# E-1104 IVEF: the agent's first request means "stop" (open)

**Found by** a test of agents and feeds against what real equipment sends.

- **Steps.** the schema's note on `ServiceRequest` says that asking for no areas stops all services. V-145 starts the default service at the login, and lets a request replace it. Connect to a server that does that.
- **Expected.** its picture.
- **Got.** no track and no warning (2 of 2). The agent asks with no `Area`. The SDK's own client sends no request (read).
- **Cause.** `ivef/login.go:71`.
- **Fix.** send none, or name an area, such as the site's range. Log a declined or restricted answer, which is now ignored (read).

**Test.** `checks/open/field/E-1104.py`, marked.
