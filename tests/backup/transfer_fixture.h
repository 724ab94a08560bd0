#pragma once

#include <gmock/gmock.h>

#include "storage/store_fixture.h"
#include "support/child_process.h"
#include "support/files.h"

namespace rangefs {

class TransferTest : public testing::Test {
 protected:
  /// Runs `rangefs ARGUMENTS`, expects `exit_code`, and returns the output.
  static std::string run_rangefs(int exit_code, std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), get_program_path());
    const CommandResult result = run_command(arguments);
    EXPECT_EQ(result.exit_code, exit_code) << arguments[1] << ": " << result.output;
    return result.output;
  }

  /// Creates a store with a small log, which takes less time than the default one.
  std::unique_ptr<LogStore> open_store() {
    return unwrap(LogStore::open(data_, {.log_bytes = 4 << 20, .write_buffer_bytes = 1 << 20}));
  }

  TemporaryDirectory directory_;
  const std::filesystem::path data_ = directory_.get_path("store");
  const std::filesystem::path output_ = directory_.get_path("output");
};

}  // namespace rangefs
