#!/usr/bin/env python3
"""A C++ program built against 0.4.0 loads the new library, and crashes in it.

That happens if a structure has grown, but the symbol version is still RANGEFS_CXX_0.4.
The program calls `remove_async`.
--control runs it with the library of 0.4.0.
"""
import os
import subprocess

from operator_harness import IS_CONTROL, Server, get_build_directory, run_scenario

PROGRAM_SOURCE = """
#include <rangefs/client.h>
#include <future>
using namespace rangefs::client;

int main(int, char** argv) {
  const auto client = Client::connect({.addresses = {argv[1]}}).value();
  client->open("/ledger", {.creation = Creation::kCreateIfMissing}).value().close();
  const Handle root = client->resolve_path("/").value().handle;
  std::promise<bool> is_removed;
  client->remove_async(root, "ledger", {},
                       [&](const Result<void>& result) { is_removed.set_value(bool{result}); });
  return is_removed.get_future().get() ? 0 : 3;
}
"""


def check_program(workspace):
    earlier_build = get_build_directory("0.4.0")
    program_path = workspace.get_path("program")
    command = ["c++", "-std=c++20", "-O2", "-x", "c++", "-"]
    command += [f"-I{earlier_build}/../include", f"-L{earlier_build}", "-lrangefs"]
    subprocess.run([*command, "-o", program_path], input=PROGRAM_SOURCE, text=True, check=True)
    server = Server(workspace).start()
    library_directory = earlier_build if IS_CONTROL else get_build_directory("current")
    result = subprocess.run(
        [program_path, server.address],
        env=dict(os.environ, LD_LIBRARY_PATH=library_directory),
        cwd=workspace.directory,
        capture_output=True,
        text=True,
        timeout=20,
    )
    return (
        result.returncode == 0 or "version `RANGEFS_CXX_0.4' not found" in result.stderr,
        "status 0, or the dynamic linker refuses the program",
        f"status={result.returncode} stderr={result.stderr!r}",
    )


run_scenario(check_program)
