#include "admin/text_format.h"

#include <gtest/gtest.h>

namespace rangefs {
namespace {

TEST(TextFormatTest, EscapesOnlyWhatATerminalWouldInterpret) {
  const struct {
    std::string input;
    std::string expected;
  } test_cases[] = {
      {R"(O'Brien "März" C:\x)", R"(O'Brien "März" C:\x)"},
      {"a\nb\x1b[2J", R"(a\nb\x1b[2J)"},
      {std::string{"a\0b", 3}, R"(a\x00b)"},
      {"Latin-1 \xe4 text", R"(Latin-1 \xe4 text)"},
      {"8-bit CSI \xc2\x9b", R"(8-bit CSI \x9b)"},
  };
  for (const auto& [input, expected] : test_cases) {
    EXPECT_EQ(make_printable(input), expected);
    EXPECT_EQ(make_printable(expected), expected);
  }
}

TEST(TextFormatTest, FormatsScalarsUnitsAndAlignedTables) {
  const auto result = AdminJson::parse(R"({
      "in_grace": true, "remaining_seconds": 0.25, "free_bytes": 1536,
      "files": [{"path": "März", "wait_seconds": 12}, {"path": "帳簿帳簿", "wait_seconds": null}],
      "waiters": []})");
  EXPECT_EQ(format_tables(result),
            "in grace:   yes\n"
            "remaining:  250.0 ms\n"
            "free:       1.5 KiB\n"
            "\n"
            "files (2):\n"
            "PATH      WAIT\n"
            "März      12.0 s\n"
            "帳簿帳簿  -\n"
            "\n"
            "waiters: none\n");
}

TEST(TextFormatTest, JsonOfInvalidUtf8IsValid) {
  EXPECT_EQ(AdminJson::parse(format_json({{"path", "a\xff"}}))["path"], "a\uFFFD");
}

}  // namespace
}  // namespace rangefs
