#include "admin/wait_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <utf8proc.h>

#include "admin/owner_names.h"
#include "admin/report_json.h"

namespace rangefs {
namespace {

/// Indexed by WaitCause.
constexpr std::array kCauseNames{"lock", "recall", "grace"};

void append_party_columns(AdminJson& row, const std::string& role, const LockOwnerIdentity& party,
                          const OwnerName& name) {
  row[role + "_host"] = name.host;
  row[role + "_user"] = name.user;
  row[role + "_program"] = name.program;
  row[role + "_pid"] = name.process_id == 0 ? AdminJson{} : AdminJson(name.process_id);
  row[role + "_address"] = party.client.address;
}

std::string get_advice(const CurrentWait& wait, const OwnerName& holder) {
  const double remaining_seconds = to_seconds(wait.remaining_time);
  if (wait.cause == WaitCause::kGrace) {
    return fmt::format("A client has not returned since the restart. Start it, or wait {:.0f} s.",
                       remaining_seconds);
  }
  if (!wait.holder) return "An earlier waiter goes first.";
  if (wait.is_holder_silent) {
    return fmt::format(
        "The holder{} is silent. Reconnect its host{}; otherwise its lease ends in {:.0f} s. "
        "Revoking it is no faster.",
        holder.is_behind_mount ? "'s mount" : "",
        holder.client_process_id == 0 ? "" : ", or run this command there", remaining_seconds);
  }
  return holder.is_behind_mount && wait.cause == WaitCause::kLock
             ? "Let the program finish, or end its locks. Its mount then refuses changes until it "
               "exits."
             : "Let the holder finish, or end all its locks.";
}

AdminJson describe_wait(const CurrentWait& wait, const std::string& path,
                        OwnerNameResolver& namer) {
  AdminJson row{{"wait_seconds", to_seconds(wait.duration)}, {"path", path}};
  row = append_range_columns(std::move(row), wait.range);
  row["waits_for"] = kCauseNames.at(static_cast<size_t>(wait.cause));
  append_party_columns(row, "waiter", wait.waiter, namer.resolve_name(wait.waiter));
  const LockOwnerIdentity holder = wait.holder.value_or(LockOwnerIdentity{});
  const OwnerName holder_name = namer.resolve_name(holder);
  append_party_columns(row, "holder", holder, holder_name);
  row["advice"] = get_advice(wait, holder_name);
  if (holder.client.client_id == 0) {
    row["command"] = wait.cause == WaitCause::kGrace ? "rangefs admin grace" : "";
    return row;
  }
  if (wait.is_holder_silent) {
    const uint32_t process_id = holder_name.client_process_id;
    row["command"] = process_id == 0 ? "" : fmt::format("kill -CONT {}", process_id);
    return row;
  }
  // Only a mount that is running can end the locks of one program.
  const bool has_process = holder_name.is_behind_mount && wait.cause == WaitCause::kLock;
  row["command"] =
      fmt::format("rangefs admin revoke {}{}", format_client_id(holder.client.client_id),
                  has_process ? fmt::format(" --pid {}", holder_name.process_id) : "");
  return row;
}

/// Removes differences of letter case and of Unicode composition.
std::string fold_text(const std::string& text) {
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> folded{
      utf8proc_NFKC_Casefold(reinterpret_cast<const utf8proc_uint8_t*>(text.c_str())), &std::free};
  if (!folded) return absl::AsciiStrToLower(text);  // File names need not be UTF-8.
  return reinterpret_cast<const char*>(folded.get());
}

bool contains_words(const AdminJson& row, const std::vector<std::string>& words) {
  std::string text;
  for (const auto& [name, value] : row.items()) {
    if (name == "advice" || name == "wait_seconds" || name == "command" || value.is_null())
      continue;
    text += fold_text(value.is_string() ? value.get<std::string>() : value.dump()) + '\n';
  }
  return std::ranges::all_of(
      words, [&](const auto& word) { return text.find(word) != std::string::npos; });
}

}  // namespace

AdminResult list_waits(AttachedServer& attached, const AdminJson& arguments) {
  const size_t limit = arguments.value("limit", size_t{50});
  const std::vector<std::string> words =
      absl::StrSplit(fold_text(arguments.value("search", "")), ' ', absl::SkipWhitespace());
  auto waits = attached.server.list_waits(BootClock::now());
  std::ranges::stable_sort(waits, std::greater{}, &CurrentWait::duration);

  OwnerNameResolver namer;
  auto rows = AdminJson::array();
  size_t match_count = words.empty() ? waits.size() : 0;
  for (const CurrentWait& wait : waits) {
    if (words.empty() && rows.size() == limit) break;
    AdminJson row = describe_wait(wait, find_path(attached.store, wait.file_id), namer);
    if (!words.empty()) {
      if (!contains_words(row, words)) continue;
      ++match_count;
    }
    if (rows.size() < limit) rows.push_back(std::move(row));
  }
  return AdminJson{{"total", waits.size()}, {"matching", match_count}, {"waits", std::move(rows)}};
}

}  // namespace rangefs
