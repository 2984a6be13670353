# A wheel that installs anywhere

## The problem

The wheel loaded Debian 12's protobuf, spdlog and a dozen more libraries from the system, fitted only Python 3.11, and made every site build
the lab and carry its dictionary. One missing include kept the source from compiling with GCC 13 and later.

## Options

| Option | Verdict |
|---|---|
| The manylinux container images | Not tried. They need Docker, and a source build of each dependency |
| conda-forge's compilers and libraries, for glibc 2.28 | Not tried. Its libraries need a newer libstdc++ than old systems have, and a second one in a process with torch is a known cause of crashes |
| Debian 12's libraries, copied in by auditwheel | Chosen. It is the build that the tests run, and it shares their objects in ccache |

We expected Debian 12 to force glibc 2.36, which would leave out Ubuntu 22.04. `objdump` showed that the newest symbol in use is
`condition_variable::wait` of GLIBCXX 3.4.30, which manylinux_2_35 allows. The build fails if that ever changes. RHEL 9 and Ubuntu 20.04
remain out of reach.

nanobind's stable ABI begins with Python 3.12. Three wheels would make users pick one, since no index does it for them. So one wheel holds three
modules of 1.7 MB each, and Python's import picks by name. It has 12 MB, and the lab's has 18 MB.

## libstdc++, zlib and libgcc_s

auditwheel leaves these three to the system. But a conda environment may bring a libstdc++ older than 3.4.30, and a small container none.
`packaging/bundle-runtime` adds them, at 0.9 MB.

| Option for libstdc++ | Verdict |
|---|---|
| Link it statically | Not tried. Debian has spdlog, fmt, Highway and toml++ only as shared libraries, which load it anyway |
| Copy it under its own name | Not tried. If our module is imported first, torch gets our copy, and conda-forge's needs a newer one |
| Copy it under another file name, as auditwheel would | Not tried. The two copies would still share their unique symbols, such as the ids of a locale's facets |
| Rename the file and all its symbols with patchelf | Chosen. A site trained with both copies in one process, imported in either order |

libgcc_s can't be doubled: glibc loads it by name to end a thread, and that unwinding passes through our frames. So the module uses the
process's own, which Debian's libc6 depends on, and only the programs get a copy. The command runs in a root that holds glibc and nothing else.

## What the trials found

`tests/package/wheel` caught `int.from_bytes` without a byte order, which Python 3.10 refuses. A search for newer features had missed it.
mypy with `--python-version 3.10` finds it too, so lint now runs that.

## Current compilers

GCC 16.2 and Clang 23.1 found only that include. Checking syntax alone still takes about 17 core-minutes for each, on a loaded machine. The versions are pinned, warnings are
off, and a failed download skips the check with a notice, so only a change of ours can fail it. It uses Debian 12's library headers, and
says nothing of newer ones.
