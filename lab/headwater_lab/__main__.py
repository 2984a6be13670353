import sys

from headwater_lab.cli import main

sys.exit(main())
