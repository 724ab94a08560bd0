#pragma once

#include <deque>

#include "wire/file_types.h"

namespace rangefs {

/// Values that the server has issued, and that random bytes would never match.
struct KnownValues {
  std::vector<nfs::Stateid> stateids = {nfs::kCurrentStateid};
  std::vector<std::string> filehandles;
  nfs::SessionId session_id{};
  nfs::ClientId client_id = 0;
};

/// A coder (see wire/xdr.h) that fills wire types from fuzzer input, mostly with plausible values.
/// Exhausted input yields zeros. Generated views are valid while the generator exists.
class ValueGenerator {
 public:
  explicit ValueGenerator(std::string_view input) : input_(input) {}

  [[nodiscard]] bool has_input() const { return !input_.empty(); }
  /// A number below `count`, which is at most 256.
  size_t take_index(size_t count) {
    const std::string_view bytes = take_bytes(1);
    return bytes.empty() ? 0 : static_cast<uint8_t>(bytes[0]) % count;
  }
  /// True for one byte value in `period`, and never for exhausted input.
  bool take_rare_flag(size_t period) { return take_index(period) == period - 1; }
  std::string_view take_bytes(size_t size) {
    const std::string_view bytes = input_.substr(0, size);
    input_.remove_prefix(bytes.size());
    return bytes;
  }
  template <typename T>
  T pick_value(std::initializer_list<T> values) {
    return values.begin()[take_index(values.size())];
  }
  void set_known_values(const KnownValues& known) { known_ = &known; }

  void operator()(auto&... values) { (generate(values), ...); }
  void fail() {}

 private:
  uint64_t take_integer() {
    if (!take_rare_flag(4)) return pick_value<uint64_t>({0, 0, 1, 1, 2, 2, 3, 3, 4, 5, 6, 4096});
    if (!take_rare_flag(2)) return (uint64_t{2} << take_index(64)) - take_index(3);
    uint64_t value = 0;
    take_bytes(sizeof(value)).copy(reinterpret_cast<char*>(&value), sizeof(value));
    return value;
  }
  std::string_view retain_text(std::string text) { return texts_.emplace_back(std::move(text)); }

  void generate(bool& value) { value = take_rare_flag(3); }
  void generate(std::string_view& text) {
    if (!take_rare_flag(8)) {
      text = pick_value<std::string_view>({"a", "b", "c", "0", "1000", "..", ""});
    } else {
      text = take_rare_flag(2) ? retain_text(std::string(take_integer() % 5000, 'n'))
                               : take_bytes(take_index(32));
    }
  }
  void generate(std::string& text) {
    std::string_view view;
    generate(view);
    text = view;
  }
  void generate(nfs::Stateid& stateid) {
    const auto& stateids = known_->stateids;
    stateid = take_rare_flag(16)
                  ? pick_value({nfs::kAnonymousStateid, nfs::kBypassStateid})
                  : stateids.rbegin()[take_index(std::min<size_t>(stateids.size(), 5))];
    if (take_rare_flag(2) && stateid != nfs::kCurrentStateid) stateid.seqid = 0;
  }
  void generate(nfs::SessionId& session_id) { session_id = known_->session_id; }
  void generate(nfs::Verifier& verifier) { verifier[0] = take_index(2); }
  void generate(AuthSys& credential) { generate(credential.uid); }
  void generate(nfs::PutFhArgs& args) {
    args.filehandle = retain_text(known_->filehandles[take_index(known_->filehandles.size())]);
  }
  void generate(nfs::DestroyClientidArgs& args) { args.client_id = known_->client_id; }
  void generate(nfs::CreateSessionArgs& args) {
    generate_fields(args);
    args.client_id = known_->client_id;
  }
  void generate(nfs::OpenArgs& args) {
    generate_fields(args);
    if (!take_rare_flag(4)) args.share_access = nfs::kShareBoth | take_index(6) << 8;
    if (!take_rare_flag(4)) args.share_deny = 0;
  }
  void generate(nfs::WantDelegationArgs& args) {
    if (take_rare_flag(4)) generate_fields(args);
  }
  void generate(nfs::Bitmap& bitmap) {
    if (take_rare_flag(8)) bitmap = nfs::get_known_attributes();
    for (size_t count = take_index(3); count > 0; --count) bitmap.bits[take_index(96)] = true;
  }
  void generate(nfs::EncodedAttributes& encoded) {
    using nfs::Attr;
    nfs::Attributes attributes;
    for (size_t count = take_index(3); count > 0; --count) {
      attributes.mask.set(
          pick_value({Attr::kSize, Attr::kMode, Attr::kOwner, Attr::kOwnerGroup,
                      Attr::kTimeModifySet, Attr::kTimeAccessSet, Attr::kChange, Attr::kAcl,
                      Attr::kModeUmask, Attr::kAccessAcl, Attr::kDefaultAcl}));
    }
    if (attributes.mask.has_any()) {
      (*this)(attributes.size, attributes.mode, attributes.owner, attributes.time_modify_set);
      (*this)(attributes.acl, attributes.mode_umask);
      attributes.access_acl = {{AclTag::kOwner, 0, 7},
                               {AclTag::kOwningGroup},
                               {AclTag::kMask, 0, 7},
                               {AclTag::kOther},
                               {AclTag::kUser}};
      generate_fields(attributes.access_acl.back());
      attributes.default_acl = attributes.access_acl;
      attributes.owner_group = attributes.owner;
      attributes.time_access_set = attributes.time_modify_set;
    }
    encoded = {attributes.mask, retain_text(nfs::encode_attribute_values(attributes))};
    if (take_rare_flag(16)) generate(encoded.mask);
  }
  template <typename T>
  void generate(std::vector<T>& values) {
    values.resize(take_index(3));
    for (T& value : values) generate(value);
  }
  template <typename T>
  void generate(std::optional<T>& value) {
    if (!take_rare_flag(3)) return;
    value = T{};
    generate(*value);
  }
  template <typename T>
  void generate(T& value) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      value = static_cast<T>(take_integer());
    } else if constexpr (requires { T::code_fields(*this, value); }) {
      T::code_fields(*this, value);
    } else if constexpr (!std::is_empty_v<T>) {
      generate_fields(value);
    }
  }
  void generate_fields(auto& value) {
    boost::pfr::for_each_field(value, [this](auto& field) { this->generate(field); });
  }

  std::string_view input_;
  const KnownValues* known_ = nullptr;
  std::deque<std::string> texts_;
};

}  // namespace rangefs
