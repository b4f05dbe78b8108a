"""A satellite provider sends nothing until its client has sent a line with a token. In the control it asks for none.

The line is offered under any flag or variable in `site --help` that has "login", "greeting" or "hello" in its name, but for IVEF's. Change that to suit the fix.
"""
import re

from lib import *

LINE = "A|T|trial-token"


def talk(connection):
    if CONTROL or connection.makefile().readline().strip() == LINE:
        while True:
            connection.sendall(position(235990031, 50.1, -3.1, 8.5, 90, at=time.time() - 600).encode() + b"\n")
            time.sleep(2)


def trial():
    c, said, flags = Cluster(), help_of("site"), []
    serve(5631, talk)
    (Lab.home / "login").write_text(LINE + "\n")
    for flag, kind in re.findall(r"^\s+(--[\w-]*(?:login|greeting|hello)[\w-]*) (\w+)", said, re.M)[:1]:
        flags = [flag, "login" if "file" in flag + kind else LINE]
    variables = {name: LINE for name in re.findall(r"COASTPIC_\w*(?:LOGIN|GREETING|HELLO)\w*", said) if "IVEF" not in name}
    c.agent("satellites", "--format", "ais", "--remote", "--from", "tcp://127.0.0.1:5631", *flags, env=variables)
    shown = until(c.tracks, 20)
    return not shown, f"{len(shown)} of 1 vessels, and {len(warnings_of('satellites'))} warnings; ways to log in: {flags[:1] + list(variables)}"


main(trial)
