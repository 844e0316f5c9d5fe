# SIGTERM could still fail a query with a Python function

- **Symptom.** Of 18 actions whose Python processes received SIGTERM or SIGKILL at random times, one failed with `PYTHON_ERROR` and exit status 139 instead of [being retried](signal-to-python-fails-query.md).
- **Cause.** The worker stopped a late function by SIGTERM, on which the process printed the stacks of all threads. That reads the frames of a running thread without a lock, and crashed during an import.
- **Fix.** The worker asks for the stacks by SIGUSR1. SIGTERM has no handler.
- **Test.** `test_prints_no_stack_on_a_sigterm_from_outside` in `test_python_functions.py`.
