#pragma once

// File attributes (RFC 8881 section 5).

#include <bitset>
#include <initializer_list>
#include <tl/expected.hpp>
#include <variant>

#include "base/acl.h"
#include "wire/status.h"
#include "wire/xdr.h"

namespace rangefs::nfs {

enum class Attr : uint32_t {
  kSupportedAttrs = 0,
  kType = 1,
  kFhExpireType = 2,
  kChange = 3,
  kSize = 4,
  kLinkSupport = 5,
  kSymlinkSupport = 6,
  kNamedAttr = 7,
  kFsid = 8,
  kUniqueHandles = 9,
  kLeaseTime = 10,
  kRdattrError = 11,
  kAcl = 12,
  kAclSupport = 13,
  kCanSetTime = 15,
  kCaseInsensitive = 16,
  kCasePreserving = 17,
  kChownRestricted = 18,
  kFilehandle = 19,
  kFileid = 20,
  kFilesAvail = 21,
  kFilesFree = 22,
  kFilesTotal = 23,
  kFsLocations = 24,
  kHomogeneous = 26,
  kMaxFileSize = 27,
  kMaxLink = 28,
  kMaxName = 29,
  kMaxRead = 30,
  kMaxWrite = 31,
  kMode = 33,
  kNoTrunc = 34,
  kNumLinks = 35,
  kOwner = 36,
  kOwnerGroup = 37,
  kRawDev = 41,
  kSpaceAvail = 42,
  kSpaceFree = 43,
  kSpaceTotal = 44,
  kSpaceUsed = 45,
  kTimeAccess = 47,
  kTimeAccessSet = 48,
  kTimeDelta = 51,
  kTimeMetadata = 52,
  kTimeModify = 53,
  kTimeModifySet = 54,
  kMountedOnFileid = 55,
  kSuppattrExclcreat = 75,
  kModeUmask = 81,     ///< RFC 8275.
  kXattrSupport = 82,  ///< RFC 8276.
  /// Private, and without a value. LEASE_ENTRIES sets it for a file without extended attributes.
  kLacksXattrs = 93,
  // Private, with kFeatureAcls. A result omits them for a file without that ACL.
  kAccessAcl = 94,
  kDefaultAcl = 95,
};

/// bitmap4. Decoding maps every bit from 96 on to bit 127, which names no attribute.
struct Bitmap {
  std::bitset<128> bits;

  Bitmap() = default;
  Bitmap(std::initializer_list<Attr> attributes) {
    for (const Attr attribute : attributes) set(attribute);
  }
  explicit Bitmap(std::bitset<128> value) : bits(value) {}

  [[nodiscard]] bool has(Attr attribute) const { return bits[static_cast<size_t>(attribute)]; }
  void set(Attr attribute) { bits[static_cast<size_t>(attribute)] = true; }
  [[nodiscard]] bool has_any() const { return bits.any(); }
  Bitmap operator&(const Bitmap& other) const { return Bitmap{bits & other.bits}; }
  Bitmap operator|(const Bitmap& other) const { return Bitmap{bits | other.bits}; }
  Bitmap operator-(const Bitmap& other) const { return Bitmap{bits & ~other.bits}; }
  bool operator==(const Bitmap&) const = default;

  static void code_fields(XdrWriter& writer, const Bitmap& self);
  static void code_fields(XdrReader& reader, Bitmap& self);
};

enum class FileKind : uint32_t {
  kRegular = 1,
  kDirectory = 2,
  kBlockDevice = 3,
  kCharacterDevice = 4,
  kSymlink = 5,
  kSocket = 6,
  kFifo = 7,
};

/// The store and the client library have file type enums of their own, with the same values.
template <typename Target, typename Source>
constexpr Target convert_file_type(Source type) {
  const auto is_equal = [](Target target, Source source) {
    return static_cast<uint32_t>(target) == static_cast<uint32_t>(source);
  };
  static_assert(is_equal(Target::kRegular, Source::kRegular) &&
                is_equal(Target::kDirectory, Source::kDirectory) &&
                is_equal(Target::kBlockDevice, Source::kBlockDevice) &&
                is_equal(Target::kCharacterDevice, Source::kCharacterDevice) &&
                is_equal(Target::kSymlink, Source::kSymlink) &&
                is_equal(Target::kSocket, Source::kSocket) &&
                is_equal(Target::kFifo, Source::kFifo));
  return static_cast<Target>(type);
}

struct Time {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;
};

/// settime4: no value means the server's time.
using SetTime = std::optional<Time>;

struct Fsid {
  uint64_t major_id = 0;
  uint64_t minor_id = 0;
  bool operator==(const Fsid&) const = default;
};

struct DeviceNumber {
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
};

struct FsLocation {
  std::vector<std::string> servers;
  std::vector<std::string> root_path;
};

struct FsLocations {
  std::vector<std::string> fs_root;
  std::vector<FsLocation> locations;
};

/// nfsace4. See nfs4_acl.h.
struct Ace {
  uint32_t type = 0;
  uint32_t flags = 0;
  uint32_t mask = 0;
  std::string who;
  bool operator==(const Ace&) const = default;
};

/// The `umask` applies unless the new file inherits a default ACL.
struct ModeUmask {
  uint32_t mode = 0;
  uint32_t umask = 0;
};

/// fattr4 with its values still encoded.
struct EncodedAttributes {
  Bitmap mask;
  std::string_view values;
};

/// fattr4 with decoded values. Only the fields named in `mask` are meaningful. Writing it to an
/// XdrWriter encodes those fields; reading it fails on an attribute outside `get_known_attributes`.
struct Attributes {
  Bitmap mask;
  Bitmap supported_attrs;
  FileKind type = FileKind::kRegular;
  uint32_t fh_expire_type = 0;
  uint64_t change = 0;
  uint64_t size = 0;
  bool link_support = true;
  bool symlink_support = true;
  bool named_attr = false;
  Fsid fsid;
  bool unique_handles = true;
  uint32_t lease_time = 0;
  Status rdattr_error = Status::kOk;
  std::vector<Ace> acl;
  uint32_t acl_support = 0;
  bool can_set_time = true;
  bool case_insensitive = false;
  bool case_preserving = true;
  bool chown_restricted = true;
  std::string filehandle;
  uint64_t fileid = 0;
  uint64_t files_avail = 0;
  uint64_t files_free = 0;
  uint64_t files_total = 0;
  FsLocations fs_locations;
  bool homogeneous = true;
  uint64_t max_file_size = 0;
  uint32_t max_link = 0;
  uint32_t max_name = 0;
  uint64_t max_read = 0;
  uint64_t max_write = 0;
  uint32_t mode = 0;
  bool no_trunc = true;
  uint32_t num_links = 0;
  std::string owner;
  std::string owner_group;
  DeviceNumber raw_dev;
  uint64_t space_avail = 0;
  uint64_t space_free = 0;
  uint64_t space_total = 0;
  uint64_t space_used = 0;
  Time time_access;
  SetTime time_access_set;
  Time time_delta;
  Time time_metadata;
  Time time_modify;
  SetTime time_modify_set;
  uint64_t mounted_on_fileid = 0;
  Bitmap suppattr_exclcreat;
  ModeUmask mode_umask;
  bool xattr_support = true;
  std::monostate lacks_xattrs;
  std::vector<AclEntry> access_acl;
  std::vector<AclEntry> default_acl;

  static void code_fields(XdrWriter& writer, const Attributes& self);
  static void code_fields(XdrReader& reader, Attributes& self);
};

/// Every attribute that `Attributes` has a field for.
const Bitmap& get_known_attributes();

/// Fails with kAttrNotSupp for an unknown attribute, and with kBadXdr for malformed values.
tl::expected<Attributes, Status> decode_attributes(const EncodedAttributes& encoded);

/// The `values` of an EncodedAttributes for the fields in `attributes.mask`.
std::string encode_attribute_values(const Attributes& attributes);

}  // namespace rangefs::nfs
