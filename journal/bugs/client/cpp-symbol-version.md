# A C++ program of 0.3.0 loaded the changed library and crashed (11.10)

**Found by.** An independent model tester of the upgrade.

**Symptom.** SIGSEGV in `remove_async`, in unreleased builds only.

**Cause.** `NameOptions` and `DirectoryPage` had grown, while the symbol version was still that of 0.3.

**Fix.** The version is 0.4.0, so the dynamic linker refuses such a program, as documented.

**Tests.** The fault case of 11.10 builds a program against the real 0.3.0.

**Cost.** C++ programs need a rebuild.
