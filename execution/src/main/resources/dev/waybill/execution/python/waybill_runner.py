"""Serves the requests of PythonTask on the standard input and output.

Usage: waybill_runner.py ISOLATION MEMORY_BYTES
"""

import faulthandler
import os
import signal
import struct
import sys
import traceback
from enum import IntEnum
from typing import BinaryIO

import waybill_sandbox

MAX_MESSAGE_BYTES = 1 << 14


class Request(IntEnum):
    OPEN = 0
    INPUT = 1
    END_OF_INPUT = 2
    CONTINUE = 3


class Response(IntEnum):
    NEEDS_INPUT = 0
    OUTPUT = 1
    FINISHED = 2
    ERROR = 3


def read_integer(stream: BinaryIO) -> int:
    return int.from_bytes(stream.read(4), "big")


def format_failure(error: BaseException) -> str:
    """Omits the frames of this runner and of PySpark."""
    report = traceback.TracebackException.from_exception(error)
    hidden_directories = (os.path.dirname(__file__), *getattr(sys.modules.get("pyspark"), "__path__", []))
    report.stack[:] = [frame for frame in report.stack if not frame.filename.startswith(hidden_directories)]
    return "".join(report.format())


def serve_requests(requests: BinaryIO, responses: BinaryIO) -> None:
    # These imports start threads, so they follow the isolation.
    try:
        import pyarrow
        from waybill_calls import Call, set_task_context
    except ImportError as error:
        message = (
            f"The worker's {sys.executable} needs PySpark 4.1, pyarrow and pandas; set its PYSPARK_PYTHON: {error}"
        )
        raise RuntimeError(message) from None

    calls: dict[int, Call] = {}
    while header := requests.read(1):
        request, call_id = Request(header[0]), read_integer(requests)
        if request == Request.OPEN:
            set_task_context(task_index=read_integer(requests), attempt=read_integer(requests))
            calls[call_id] = Call([requests.read(read_integer(requests)) for _ in range(read_integer(requests))])
        elif request == Request.INPUT:
            calls[call_id].add_input(*pyarrow.ipc.open_stream(requests))
        elif request == Request.END_OF_INPUT:
            calls[call_id].add_input(None)
        batch = None if request == Request.OPEN else calls[call_id].take_output()
        if batch is not None:
            responses.write(bytes([Response.OUTPUT]) + batch.schema.serialize().to_pybytes())
            responses.write(batch.serialize())
        elif calls[call_id].is_finished:
            del calls[call_id]
            responses.write(bytes([Response.FINISHED]))
        else:
            responses.write(bytes([Response.NEEDS_INPUT]))
        responses.flush()


def main() -> None:
    isolation, memory_bytes = sys.argv[1], int(sys.argv[2])
    # The worker kills this process group, which also has the descendants whose parent has ended.
    os.setsid()
    pipes = [os.dup(0), os.dup(1)]
    null_device = os.open(os.devnull, os.O_RDONLY)
    os.dup2(null_device, 0)
    os.dup2(2, 1)
    # A forked process that kept the pipes open would hide the end of this one from the worker.
    os.register_at_fork(after_in_child=lambda: [os.dup2(null_device, pipe) for pipe in pipes])
    faulthandler.enable(all_threads=False)
    # Printing the stack of a running thread can crash, so SIGTERM from outside must not do that.
    faulthandler.register(signal.SIGUSR1, chain=True)
    with open(pipes[0], "rb") as requests, open(pipes[1], "wb") as responses:
        try:
            waybill_sandbox.limit_process(memory_bytes, pipes)
            if isolation != "NONE":
                try:
                    waybill_sandbox.isolate_process(allows_network=isolation == "FILES")
                except OSError as error:
                    sys.exit(f"The worker cannot isolate Python: {error}. WAYBILL_PYTHON_ISOLATION=none does without")
            serve_requests(requests, responses)
        except BaseException as error:  # noqa: BLE001
            message = format_failure(error).encode(errors="replace")
            if len(message) > MAX_MESSAGE_BYTES:
                message = message[: MAX_MESSAGE_BYTES // 2] + b" ... " + message[-MAX_MESSAGE_BYTES // 2 :]
            responses.write(struct.pack(">Bi", Response.ERROR, len(message)) + message)
            responses.flush()
            # The worker may still be writing the request. It then reads the response and ends this process.
            while requests.read(MAX_MESSAGE_BYTES):
                pass
        os._exit(0)


if __name__ == "__main__":
    main()
