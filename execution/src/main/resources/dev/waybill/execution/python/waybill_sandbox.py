"""Restricts this process and its descendants before it runs a user's code. The restrictions cannot be lifted."""

import ctypes
import errno
import fcntl
import os
import platform
import resource
import signal
import struct
import sys
from contextlib import suppress
from pathlib import Path

LIBC = ctypes.CDLL(None, use_errno=True)
PR_SET_PDEATHSIG, PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS = 1, 22, 38
CAPABILITY_VERSION = 0x20080522
SYS_IO_URING_SETUP, SYS_LANDLOCK_CREATE_RULESET, SYS_LANDLOCK_ADD_RULE, SYS_LANDLOCK_RESTRICT_SELF = 425, 444, 445, 446
# The audit architecture, and the number of socket(2).
ARCHITECTURES = {"x86_64": (0xC000003E, 41), "aarch64": (0xC00000B7, 198)}
PIPE_BYTES = 1 << 20

EXECUTE, WRITE_FILE, READ_FILE, READ_DIRECTORY = 1, 2, 4, 8
# The number of file system rights that each version of Landlock has, from version 1 on.
RIGHT_COUNTS = [13, 14, 15, 15, 16]
FIRST_SCOPED_VERSION = 6
SCOPE_ABSTRACT_SOCKETS_AND_SIGNALS = 3

SYSTEM_PATHS = """
    /bin /lib /lib64 /usr/bin /usr/lib /usr/lib64 /usr/local/lib /usr/share
    /etc/ld.so.cache /etc/localtime /etc/mime.types /etc/os-release /etc/passwd /etc/group
    /etc/hosts /etc/nsswitch.conf /etc/resolv.conf /etc/ssl/certs /etc/ssl/openssl.cnf /etc/pki/ca-trust/extracted
    /dev/random /dev/urandom /dev/zero /proc/cpuinfo /proc/meminfo /proc/self /sys/devices/system/cpu
""".split()  # noqa: SIM905
INSTALLATION_DIRECTORIES = ["bin", "lib", "lib64", "share", "ssl"]


def check_result(result: int, operation: str) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), f"{operation} failed: {os.strerror(ctypes.get_errno())}")
    return result


def call_prctl(option: int, first: int, second: int = 0) -> None:
    check_result(LIBC.prctl(option, *map(ctypes.c_ulong, [first, second, 0, 0])), f"prctl({option})")


def limit_process(memory_bytes: int, pipes: list[int]) -> None:
    """Limits the memory and the file sizes, and ends the process together with its worker."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    if sys.platform != "linux":
        return
    for limit in [resource.RLIMIT_DATA, resource.RLIMIT_FSIZE]:
        resource.setrlimit(limit, (memory_bytes, memory_bytes))
    call_prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    # If the host runs out of memory, the kernel ends this process instead of the worker.
    Path("/proc/self/oom_score_adj").write_text("1000")
    for pipe in pipes:
        with suppress(PermissionError):
            fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, PIPE_BYTES)


def isolate_process(allows_network: bool) -> None:
    """Requires that the process has one thread. Raises OSError unless the kernel is Linux 5.13 with Landlock."""
    if sys.platform != "linux" or platform.machine() not in ARCHITECTURES:
        raise OSError(f"the platform is {sys.platform} on {platform.machine()}")
    call_prctl(PR_SET_NO_NEW_PRIVS, 1)
    restrict_files()
    if not allows_network:
        deny_sockets()
    check_result(LIBC.capset(struct.pack("Ii", CAPABILITY_VERSION, 0), bytes(24)), "capset")


def restrict_files() -> None:
    """Landlock also denies access to the memory and the environment of other processes."""
    version = check_result(LIBC.syscall(SYS_LANDLOCK_CREATE_RULESET, None, ctypes.c_size_t(0), 1), "Landlock")
    all_rights = (1 << RIGHT_COUNTS[min(version, len(RIGHT_COUNTS)) - 1]) - 1
    scopes = SCOPE_ABSTRACT_SOCKETS_AND_SIGNALS if version >= FIRST_SCOPED_VERSION else 0
    attributes = struct.pack("QQQ", all_rights, 0, scopes)
    ruleset = check_result(
        LIBC.syscall(SYS_LANDLOCK_CREATE_RULESET, attributes, ctypes.c_size_t(len(attributes)), 0), "Landlock"
    )
    installation = [f"{prefix}/{name}" for prefix in {sys.prefix, sys.base_prefix} for name in INSTALLATION_DIRECTORIES]
    rights_by_path = {
        path: EXECUTE | READ_FILE | (READ_DIRECTORY if os.path.isdir(path) else 0)
        for path in SYSTEM_PATHS + installation + sys.path
    } | {os.devnull: READ_FILE | WRITE_FILE, os.getcwd(): all_rights}
    for path, rights in rights_by_path.items():
        if os.path.exists(path):
            descriptor = os.open(path, os.O_PATH)
            rule = struct.pack("=Qi", rights, descriptor)
            check_result(LIBC.syscall(SYS_LANDLOCK_ADD_RULE, ruleset, 1, rule, 0), f"The Landlock rule of {path}")
            os.close(descriptor)
    check_result(LIBC.syscall(SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0), "Landlock")
    os.close(ruleset)


def deny_sockets() -> None:
    """A socket could reach a service that hands out the worker's credentials."""
    architecture, sys_socket = ARCHITECTURES[platform.machine()]
    load_word, jump_if_equal, jump_if_at_least, return_value = 0x20, 0x15, 0x35, 0x06
    number_offset, architecture_offset, first_x32_number = 0, 4, 0x40000000
    allow, deny = 0x7FFF0000, 0x00050000 | errno.EACCES
    # An operation, the instructions to skip if its condition is true and if it is false, and an operand.
    instructions = [
        (load_word, 0, 0, architecture_offset),
        (jump_if_equal, 0, 5, architecture),
        (load_word, 0, 0, number_offset),
        (jump_if_at_least, 3, 0, first_x32_number),
        (jump_if_equal, 2, 0, sys_socket),
        (jump_if_equal, 1, 0, SYS_IO_URING_SETUP),
        (return_value, 0, 0, allow),
        (return_value, 0, 0, deny),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *fields) for fields in instructions))
    program = ctypes.create_string_buffer(struct.pack("HP", len(instructions), ctypes.addressof(code)))
    filter_mode = 2
    call_prctl(PR_SET_SECCOMP, filter_mode, ctypes.addressof(program))
