#pragma once

#include "client/driver/driver.h"

namespace rangefs::client {

/// What the copies of a File share. Its destruction closes the file in the background, and must
/// not happen under the driver's mutex.
class OpenFile {
 public:
  OpenFile(std::shared_ptr<Driver> file_driver, OpenReference file_open)
      : driver(std::move(file_driver)), open(std::move(file_open)) {}
  ~OpenFile();
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;

  /// Requires the driver's mutex.
  [[nodiscard]] ClientCore& get_core() const {
    return driver->get_core(ClientCore::get_node(*open).handle.group_index);
  }

  const std::shared_ptr<Driver> driver;
  const OpenReference open;
};

}  // namespace rangefs::client
