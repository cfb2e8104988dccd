"""The `embedps` command. It is the same program as the stand-alone one, run inside the native module."""

import signal
import sys

from embedps import _native


def main() -> None:
    # Python's handler only leaves a note for the interpreter, which does not run until the command ends.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.exit(_native.run_command([sys.executable, "-m", "embedps"], sys.argv[1:]))


if __name__ == "__main__":
    main()
