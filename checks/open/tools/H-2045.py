"""Usage: H-2045.py PROGRAM [--control]

A file of a backup's logbook gets a tail of zeros, and the nodes still have every entry. `backup` must mend it, so that
`verify` passes. The control overwrites bytes in its middle instead. It takes under a minute."""
from lib import *


def case(program, control):
    c = Cluster(program).begin()
    Sites(c, vessels=2)
    c.tool("credential", "issue", "console")
    time.sleep(25)
    backup = c.home / "backup"
    verify = lambda: run(program, "verify", "--coast", c.coast, "--dir", backup)
    if c.backup(backup, "n1")[0][0] or verify()[0]:
        raise SetUp("the first backup is not whole")
    file = sorted((backup / "logbook").glob("*.jsonl"))[-1]
    content = file.read_bytes()
    file.write_bytes(content[:20] + bytes(20) + content[40:] if control else content + bytes(300))
    codes = []
    for n in c.names:
        c.tool("credential", "issue", "console")
        time.sleep(3)
        codes.append(c.backup(backup, n)[0][0])
    code, text = verify()
    if code:
        return f"backups exit {codes}, and verify still fails: {text.splitlines()[-1]}"


main(case)
