"""Counts the guards against late requests in each commit that is named: python3 count-guards.py ea781db6 HEAD"""

import re
import subprocess
import sys

# The files that have no other job, and the clients' profiles. Each commit has some of them.
OWN = re.compile(
    r"broker/src/(late|changes\.rs|coordinators/late_|requests/(doubts|profile|produce/namesake))"
    r"|controller/src/overtaking|transactions/late_calls"
)
# A line in any other file of the three crates counts if it names a part of them.
NAMED = re.compile(
    r"\blate(_mut|_commits|_writes|_calls)?\b|_late\b|MAY_BE_LATE|NEEDS_PROBE|[Pp]robe|[Nn]amesake|\bREPEAT\b|\bDoubts?::"
    r"|[hH]eld_?[uU]p|[sS]ilen(t_at|ce)|Overtaken|[aA]rrival|Conflict::|Action::|Timing::|parked|ahead\b|Claim \{ client"
)
OTHERS = re.compile(r"crates/(broker/src/(requests|coordinators|broker\.rs)|coordinator/src/transactions)")


def git(*words: str) -> str:
    return subprocess.run(["git", *words], check=True, capture_output=True, text=True).stdout


def code_of(text: str) -> list[str]:
    """Without unit tests, imports, comments and blank lines."""
    text = re.sub(r"(?ms)^(pub )?use .*?;$", "", text.split("#[cfg(test)]\nmod tests {")[0])
    return [line for line in map(str.strip, text.splitlines()) if line and not line.startswith("//")]


for commit in sys.argv[1:]:
    paths = [it for it in git("ls-tree", "-r", "--name-only", commit, "crates").split() if "tests" not in it]
    own = [git("show", f"{commit}:{it}") for it in paths if OWN.search(it)]
    others = [git("show", f"{commit}:{it}") for it in paths if OTHERS.match(it) and not OWN.search(it)]
    named = sum(bool(NAMED.search(line)) for text in others for line in code_of(text))
    lines, code = sum(it.count("\n") for it in own), sum(len(code_of(it)) for it in own)
    print(f"{commit}: {lines} lines in their own files, {code} of them code; {named} elsewhere; {code + named} of code")
