#pragma once

#include "mount/handlers/attribute_handler.h"
#include "mount/handlers/data_handler.h"
#include "mount/handlers/listing_handler.h"
#include "mount/handlers/lock_handler.h"
#include "mount/handlers/lookup_handler.h"
#include "mount/handlers/mapping_handler.h"
#include "mount/handlers/name_handler.h"
#include "mount/handlers/open_handler.h"
#include "mount/handlers/page_read_handler.h"
#include "mount/handlers/write_back_handler.h"
#include "mount/handlers/write_handler.h"
#include "mount/handlers/xattr_handler.h"

namespace rangefs::mount {

/// Passes each FUSE request to its handler, which translates it into client calls made with the
/// caller's credentials. The kernel and the server both check permissions.
///
/// Each handler runs on the RequestLoop's thread, never blocks, and causes exactly one reply.
struct RequestDispatcher {
  explicit RequestDispatcher(MountServices& mount_services) : services(mount_services) {}

  /// The session's user data must be a RequestDispatcher.
  static fuse_lowlevel_ops get_operations();

  /// For `ClientOptions::on_event`.
  void handle_event(const client::Event& event);

  MountServices& services;
  LookupHandler lookup_handler{services};
  AttributeHandler attribute_handler{services};
  XattrHandler xattr_handler{services};
  ListingHandler listing_handler{services};
  MappingHandler mapping_handler{services};
  PageReadHandler page_read_handler{services};
  NameHandler name_handler{services, lookup_handler};
  WriteHandler write_handler{services, mapping_handler};
  WriteBackHandler write_back_handler{services, mapping_handler};
  LockHandler lock_handler{services, write_back_handler};
  OpenHandler open_handler{services, lookup_handler, mapping_handler, write_back_handler,
                           lock_handler};
  DataHandler data_handler{services, page_read_handler, mapping_handler, write_back_handler,
                           lock_handler};
};

}  // namespace rangefs::mount
