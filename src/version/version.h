#pragma once

#include <string>

namespace rangefs {

/// Such as "0.2.0".
extern const char* const kProductVersion;
/// The commit of the source, followed by a hash of any uncommitted changes.
extern const char* const kRevision;

/// The output of `program --version`.
inline std::string format_version(const std::string& program) {
  return program + " " + kProductVersion + " (" + kRevision + ")";
}

}  // namespace rangefs
