"""load_profile.py PROFILE OMITTED COMMAND...: runs COMMAND under a container's seccomp profile.

The rules whose comment starts with OMITTED are left out, and so are those that need a capability.
"""
import ctypes
import json
import os
import sys

ACTION_ALLOW = 0x7FFF0000
ACTION_ERRNO = 0x50000
OPERATORS = {"SCMP_CMP_NE": 1, "SCMP_CMP_LT": 2, "SCMP_CMP_EQ": 4, "SCMP_CMP_GT": 6, "SCMP_CMP_MASKED_EQ": 7}


class Comparison(ctypes.Structure):
    _fields_ = [("index", ctypes.c_uint), ("op", ctypes.c_int), ("first", ctypes.c_uint64), ("second", ctypes.c_uint64)]


path, omitted, *command = sys.argv[1:]
profile = json.load(open(path))
library = ctypes.CDLL("libseccomp.so.2")
library.seccomp_init.restype = ctypes.c_void_p
context = ctypes.c_void_p(library.seccomp_init(ACTION_ERRNO | profile["defaultErrnoRet"]))
for rule in profile["syscalls"]:
    conditions = rule.get("includes", {})
    if rule.get("comment", "").startswith(omitted) or "caps" in conditions or "amd64" not in conditions.get("arches", ["amd64"]):
        continue
    action = ACTION_ALLOW if rule["action"] == "SCMP_ACT_ALLOW" else ACTION_ERRNO | rule["errnoRet"]
    comparisons = [Comparison(each["index"], OPERATORS[each["op"]], each["value"], each.get("valueTwo", 0)) for each in rule.get("args", [])]
    for name in rule["names"]:
        # Like a container runtime, skip the names that this libseccomp does not know.
        number = library.seccomp_syscall_resolve_name(name.encode())
        if number >= 0:
            assert library.seccomp_rule_add_array(context, action, number, len(comparisons), (Comparison * len(comparisons))(*comparisons)) == 0, name
assert library.seccomp_load(context) == 0
os.execvp(command[0], command)
