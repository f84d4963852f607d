"""Makes `lab` use the application in `twins.rs`."""

import lab

_twins = lab.Application("twins")
program, build, release, build_both = _twins.program, _twins.build, _twins.release, _twins.build_both
lab.APP, lab.build = program(lab.SOURCE), build
