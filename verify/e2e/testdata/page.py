"""The client that is shown on a page, which the program's first argument names. `make lint` checks the page's code in place of this file."""
import pathlib, sys

exec(pathlib.Path(sys.argv[1]).read_text().partition("```python\n")[2].partition("```")[0])
