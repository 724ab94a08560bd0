/* The C API of the rangefs client library.
 *
 * Stability: within the soname librangefs.so.1, functions and constants are only added, and
 * structures only grow at their end. Each structure starts with `struct_size`, which the caller
 * sets to its sizeof; a zero in any other member selects the default.
 *
 * Thread safety: any thread may call any function. An object must not be in use when it is freed.
 * In a child process, objects inherited through fork fail with RANGEFS_SHUT_DOWN, and freeing them
 * does nothing: connect again there.
 *
 * Calls wait while the server is unreachable, unless they have a timeout. Paths are relative to the
 * root of the export; they must not contain "..", and symbolic links are not followed.
 */
#ifndef RANGEFS_RANGEFS_H
#define RANGEFS_RANGEFS_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct rangefs_client rangefs_client;
typedef struct rangefs_file rangefs_file;
/* An open or a lock request that has not completed yet. */
typedef struct rangefs_request rangefs_request;

typedef enum rangefs_status {
  RANGEFS_OK = 0,
  RANGEFS_WOULD_BLOCK = 1,       /* Another owner holds a conflicting lock. */
  RANGEFS_RETRY_LATER = 2,       /* The file is in its grace period after a server restart. */
  RANGEFS_TIMED_OUT = 3,         /* The timeout of the call elapsed. */
  RANGEFS_CANCELLED = 4,         /* The request was cancelled. */
  RANGEFS_LOCK_LOST = 5,         /* The server revoked the file's locks. Close it and reopen it. */
  RANGEFS_BAD_FILE = 6,          /* The file is closed, or its open mode forbids the call. */
  RANGEFS_SHUT_DOWN = 7,         /* The client was shut down, or ran out of memory. */
  RANGEFS_CONNECTION_FAILED = 8, /* rangefs_connect reached no server. */
  RANGEFS_SYSTEM_ERROR = 9,      /* See rangefs_get_errno: ENOENT, EACCES, EINVAL, ENOSPC, ... */
  RANGEFS_PENDING = 10,          /* Not a failure: the request has not completed. */
  RANGEFS_DEADLOCK = 11          /* The lock would never be granted. Release locks and retry. */
} rangefs_status;

/* Timeouts are in nanoseconds. */
#define RANGEFS_NO_WAIT INT64_C(0)
#define RANGEFS_WAIT_FOREVER INT64_C(-1)
/* A range length that extends past any end of file. */
#define RANGEFS_TO_END UINT64_MAX
/* The `mode` of a new file or directory: 0666 or 0777, without the bits of the umask. Any other
 * `mode` is used as it is. */
#define RANGEFS_DEFAULT_MODE UINT32_MAX

/* The version of the library, such as "0.1.0". */
const char* rangefs_get_version(void);
/* These describe the calling thread's latest failure. The text is valid until its next failure. */
const char* rangefs_get_error_message(void);
int rangefs_get_errno(void);
/* 1 if that failure is a RANGEFS_TIMED_OUT or RANGEFS_CANCELLED after which the call may have
 * created or truncated its file, or its lock may stay at the server until the client reaches that
 * again. With those two statuses, 0 means that the call had no effect. */
int rangefs_is_outcome_unknown(void);

/* Clients */

enum { RANGEFS_CLIENT_NO_DELEGATIONS = 1 /* Take every lock at the server. */ };

typedef enum rangefs_event {
  RANGEFS_EVENT_DISCONNECTED = 0,   /* Calls wait while the client reconnects. Locks stay valid. */
  RANGEFS_EVENT_RECOVERED = 1,      /* Connected again, with all locks reclaimed if necessary. */
  RANGEFS_EVENT_LEASE_EXPIRED = 2,  /* The lease deadline passed: locks may have been revoked. */
  RANGEFS_EVENT_LEASE_RESTORED = 3, /* The lease is valid again. */
  RANGEFS_EVENT_LOCKS_LOST = 4      /* A file's locks are gone; see rangefs_is_lost. */
} rangefs_event;

typedef struct rangefs_client_options {
  size_t struct_size;
  uint64_t flags;
  const char* name;           /* Shown to administrators beside the host name and process ID. */
  int64_t connect_timeout_ns; /* Default: 10 s. */
  const char* tls_ca_file;    /* Enables TLS. The files are PEM. */
  const char* tls_certificate_file;
  const char* tls_key_file;
  const char* tls_server_name; /* Default: the host of the address. */
  /* Runs on any thread. It must not block or call this library. */
  void (*on_event)(void* context, rangefs_event event);
  void* event_context;
  /* The most file data to cache, in bytes. Default: 256 MiB. 1 to 4095 caches nothing. */
  uint64_t cache_size;
} rangefs_client_options;

/* `addresses` is a comma-separated list of the servers of one replica group: HOST, HOST:PORT,
 * [IPV6]:PORT or unix:PATH. `options` may be NULL. The client has one permanent thread. */
rangefs_status rangefs_connect(const char* addresses, const rangefs_client_options* options,
                               rangefs_client** client);
/* Fails pending calls, closes all files and releases their locks. Idempotent. */
void rangefs_shut_down(rangefs_client* client);
/* For an interpreter, whose signal handlers cannot run during a call. Once a call of the process's
 * main thread has waited for 2 s, and while its client cannot reach a server, that thread calls
 * `check` every 0.1 s. A nonzero result shuts that client down. NULL removes the check. */
void rangefs_set_interrupt_check(int (*check)(void));

/* Shuts the client down and frees it. Its files must still be freed. Accepts NULL. */
void rangefs_free_client(rangefs_client* client);

/* Call it before the host suspends. Commits all writes, returns all delegations, and takes none
 * until rangefs_resume, even if it fails. Others then need not wait for this client, and it keeps
 * the locks that nobody else requests. */
rangefs_status rangefs_prepare_for_suspend(rangefs_client* client, int64_t timeout_ns);
rangefs_status rangefs_resume(rangefs_client* client);

typedef struct rangefs_statistics {
  size_t struct_size;
  uint64_t local_lock_count;  /* Locks granted under a delegation, without a message. */
  uint64_t server_lock_count; /* Locks granted by the server. */
  uint64_t message_count;
  uint64_t handoff_count; /* Recalled delegations returned. */
  uint64_t reconnect_count;
  uint64_t lost_lock_count;
  uint64_t cached_read_count; /* Reads served from the cache. */
} rangefs_statistics;

rangefs_status rangefs_get_statistics(rangefs_client* client, rangefs_statistics* statistics);

/* Names */

typedef struct rangefs_attributes {
  size_t struct_size;
  uint64_t size;
  int64_t modify_time_ns; /* Since the Unix epoch. */
  uint32_t mode;          /* File type and permissions, as st_mode. */
  uint32_t link_count;
  uint32_t uid;
  uint32_t gid;
} rangefs_attributes;

rangefs_status rangefs_get_attributes(rangefs_client* client, const char* path,
                                      rangefs_attributes* attributes);
rangefs_status rangefs_make_directory(rangefs_client* client, const char* path, uint32_t mode);
/* Removes a file or an empty directory. */
rangefs_status rangefs_remove(rangefs_client* client, const char* path);
rangefs_status rangefs_rename(rangefs_client* client, const char* source_path,
                              const char* target_path);
/* Sets `*names` to a NULL-terminated array of the entries, without "." and "..". */
rangefs_status rangefs_list_directory(rangefs_client* client, const char* path, char*** names);
/* Frees the result of rangefs_list_directory or rangefs_list_extended_attributes. Accepts NULL. */
void rangefs_free_names(char** names);

/* ACLs and extended attributes
 *
 * An ACL is text such as "user::rw-,user:1017:r--,group::---,mask::r--,other::---", and empty text
 * is no ACL. The name of an attribute starts with "user."; a missing one gives ENODATA. A result
 * that does not fit `size` gives ERANGE, and RANGEFS_MAX_ATTRIBUTE_SIZE always suffices. */

typedef enum rangefs_acl_type { RANGEFS_ACCESS_ACL = 1, RANGEFS_DEFAULT_ACL = 2 } rangefs_acl_type;

enum {
  RANGEFS_MAX_ATTRIBUTE_SIZE = 65536,
  RANGEFS_ATTRIBUTE_CREATE = 1, /* Fail with EEXIST if the attribute exists. */
  RANGEFS_ATTRIBUTE_REPLACE = 2 /* Fail with ENODATA if it does not. */
};

rangefs_status rangefs_get_acl(rangefs_client* client, const char* path, rangefs_acl_type type,
                               char* text, size_t size);
/* Adds a missing mask. An access ACL also sets the permission bits of the mode. */
rangefs_status rangefs_set_acl(rangefs_client* client, const char* path, rangefs_acl_type type,
                               const char* text);
/* Sets `*value_size` also with ERANGE. */
rangefs_status rangefs_get_extended_attribute(rangefs_client* client, const char* path,
                                              const char* name, void* buffer, size_t size,
                                              size_t* value_size);
rangefs_status rangefs_set_extended_attribute(rangefs_client* client, const char* path,
                                              const char* name, const void* value, size_t size,
                                              uint32_t flags);
rangefs_status rangefs_remove_extended_attribute(rangefs_client* client, const char* path,
                                                 const char* name);
/* Sets `*names` to a NULL-terminated array. */
rangefs_status rangefs_list_extended_attributes(rangefs_client* client, const char* path,
                                                char*** names);

/* Files */

enum {
  RANGEFS_OPEN_READ = 1,
  RANGEFS_OPEN_WRITE = 2,
  RANGEFS_OPEN_CREATE = 4,         /* Create the file with `mode` if it is missing. */
  RANGEFS_OPEN_EXCLUSIVE = 8,      /* Create the file; fail with EEXIST if it exists. */
  RANGEFS_OPEN_TRUNCATE = 16,      /* Set its size to 0. */
  RANGEFS_OPEN_NO_DELEGATION = 32, /* The file is known to be shared. */
  /* For rangefs_begin_open: the thread unlocks nothing until the request has completed. As with
   * rangefs_open, a truncation or creation then does not delay the unlocks of other threads. */
  RANGEFS_OPEN_CALLER_WAITS = 64
};

/* `timeout_ns` bounds the wait for a recall, a grace period or an unreachable server. */
rangefs_status rangefs_open(rangefs_client* client, const char* path, uint32_t flags, uint32_t mode,
                            int64_t timeout_ns, rangefs_file** file);
/* Commits, releases the locks of owner 0 and cancels its waits. Closing the client's last handle
 * of a file releases the locks of all owners. The file is closed even if this fails. */
rangefs_status rangefs_close(rangefs_file* file);
/* Frees the handle. If it is open, it is closed in the background. Accepts NULL. */
void rangefs_free_file(rangefs_file* file);

/* `*read_size` is less than `size` only at the end of the file. */
rangefs_status rangefs_read(rangefs_file* file, uint64_t offset, void* buffer, size_t size,
                            size_t* read_size);

enum {
  /* Return before the data is on stable storage. Other clients see it at once. It becomes stable
   * at rangefs_commit or rangefs_close, and before another client can lock the range. */
  RANGEFS_WRITE_UNSTABLE = 1
};

/* Writes all of `data`; without flags, to stable storage. */
rangefs_status rangefs_write(rangefs_file* file, uint64_t offset, const void* data, size_t size,
                             uint32_t flags);
/* Writes `data`, at most 1 MiB, at the end of the file: atomically, exactly once, and without a
 * lock. Sets `*offset`, unless `offset` is NULL, to where it starts. */
rangefs_status rangefs_append(rangefs_file* file, const void* data, size_t size, uint32_t flags,
                              uint64_t* offset);
rangefs_status rangefs_commit(rangefs_file* file);
rangefs_status rangefs_get_size(rangefs_file* file, uint64_t* size);
rangefs_status rangefs_set_size(rangefs_file* file, uint64_t size);
/* Extends the file to include the range. Fails with ENOSPC if its holes do not fit the disk now. */
rangefs_status rangefs_allocate(rangefs_file* file, uint64_t offset, uint64_t length);
/* Makes the range a hole, which reads as zeros. The file's size does not change. */
rangefs_status rangefs_deallocate(rangefs_file* file, uint64_t offset, uint64_t length);
/* As lseek with SEEK_DATA and SEEK_HOLE. Fail with ENXIO if there is none at or after `offset`. */
rangefs_status rangefs_find_data(rangefs_file* file, uint64_t offset, uint64_t* found_offset);
rangefs_status rangefs_find_hole(rangefs_file* file, uint64_t offset, uint64_t* found_offset);
/* 1 while the locks of this file are granted without a message, otherwise 0. */
int rangefs_is_delegated(const rangefs_file* file);
/* 1 once the server has revoked the locks of this file, or rangefs_shut_down has given up on the
 * commit of its writes; otherwise 0. While a lost file that had a lock or an unstable write is
 * open, every change by its client fails with RANGEFS_LOCK_LOST. */
int rangefs_is_lost(const rangefs_file* file);
/* The CLOCK_BOOTTIME value, in nanoseconds, until which this file's locks are certain to be held,
 * unless an administrator revokes them. It advances with each renewal. 0 once they are lost. */
int64_t rangefs_get_lease_deadline(const rangefs_file* file);

/* Locks
 *
 * Locks of different owners conflict, also within one client; locks of one owner replace each
 * other, as in POSIX. Owner 0 is private to the rangefs_file. Any other value names one owner
 * across all files of the client: threads that share a rangefs_file use one value each. */

typedef enum rangefs_lock_type { RANGEFS_SHARED = 1, RANGEFS_EXCLUSIVE = 2 } rangefs_lock_type;

/* RANGEFS_NO_WAIT fails with RANGEFS_WOULD_BLOCK on a conflict, but waits for a delegation recall,
 * so that the answer is exact. Waiters are served in arrival order, but a request for free bytes
 * can pass a blocked one. A failure changes no lock, unless rangefs_is_outcome_unknown. */
rangefs_status rangefs_lock(rangefs_file* file, uint64_t owner, uint64_t offset, uint64_t length,
                            rangefs_lock_type type, int64_t timeout_ns);
rangefs_status rangefs_unlock(rangefs_file* file, uint64_t owner, uint64_t offset, uint64_t length);
/* Releases all locks of `owner` on this file, and its state at the server. */
rangefs_status rangefs_unlock_all(rangefs_file* file, uint64_t owner);

/* rangefs_lock, then rangefs_read at `offset`; up to 30 KiB in one round trip. If the read fails,
 * `owner` holds nothing in the range afterwards. */
rangefs_status rangefs_lock_and_read(rangefs_file* file, uint64_t owner, uint64_t offset,
                                     uint64_t length, rangefs_lock_type type, int64_t timeout_ns,
                                     void* buffer, size_t size, size_t* read_size);
/* rangefs_open, then rangefs_lock_and_read, usually in one round trip (docs/client-api.md has the
 * exceptions). If a step fails, `*file` is NULL. */
rangefs_status rangefs_open_and_lock(rangefs_client* client, const char* path, uint32_t flags,
                                     uint32_t mode, uint64_t owner, uint64_t offset,
                                     uint64_t length, rangefs_lock_type type, int64_t timeout_ns,
                                     void* buffer, size_t size, size_t* read_size,
                                     rangefs_file** file);
/* rangefs_write at `offset`, then rangefs_unlock, in one round trip. If the write fails, the lock
 * stays held. */
rangefs_status rangefs_write_and_unlock(rangefs_file* file, uint64_t owner, uint64_t offset,
                                        uint64_t length, const void* data, size_t size,
                                        uint32_t flags);

typedef struct rangefs_conflict {
  size_t struct_size;
  uint64_t offset;
  uint64_t length;
  uint32_t type;       /* A rangefs_lock_type, or 0 if no lock conflicts. */
  uint32_t process_id; /* On the holder's host; 0 if unknown. */
  char owner[256];     /* The holder's lock owner: printable, terminated, possibly truncated. */
} rangefs_conflict;

/* Describes a lock that would make the same rangefs_lock call wait. */
rangefs_status rangefs_test_lock(rangefs_file* file, uint64_t owner, uint64_t offset,
                                 uint64_t length, rangefs_lock_type type,
                                 rangefs_conflict* conflict);

/* Cancellable waits
 *
 * The rangefs_begin functions act like those without "begin", but return RANGEFS_PENDING
 * and set `*request` where those would wait. Pass each request to rangefs_finish_request once. */

rangefs_status rangefs_begin_open(rangefs_client* client, const char* path, uint32_t flags,
                                  uint32_t mode, int64_t timeout_ns, rangefs_file** file,
                                  rangefs_request** request);
rangefs_status rangefs_begin_lock(rangefs_file* file, uint64_t owner, uint64_t offset,
                                  uint64_t length, rangefs_lock_type type, int64_t timeout_ns,
                                  rangefs_request** request);
/* `buffer` and `read_size` must stay valid until the request has completed. */
rangefs_status rangefs_begin_lock_and_read(rangefs_file* file, uint64_t owner, uint64_t offset,
                                           uint64_t length, rangefs_lock_type type,
                                           int64_t timeout_ns, void* buffer, size_t size,
                                           size_t* read_size, rangefs_request** request);
rangefs_status rangefs_begin_open_and_lock(rangefs_client* client, const char* path, uint32_t flags,
                                           uint32_t mode, uint64_t owner, uint64_t offset,
                                           uint64_t length, rangefs_lock_type type,
                                           int64_t timeout_ns, void* buffer, size_t size,
                                           size_t* read_size, rangefs_file** file,
                                           rangefs_request** request);
/* Returns RANGEFS_OK once the request has completed, with whatever result, or RANGEFS_PENDING
 * after `timeout_ns`. The request keeps its position in the queue of waiters. */
rangefs_status rangefs_wait_for_request(rangefs_request* request, int64_t timeout_ns);
/* The same, for a thread that will repeat the call until the request completes, and returns every
 * `interval_ns` only to handle signals. Deadlock detection counts such a thread as waiting. */
rangefs_status rangefs_await_request(rangefs_request* request, int64_t interval_ns);
/* Completes the request with RANGEFS_CANCELLED. One that has completed, or cannot be undone,
 * keeps its real result. */
void rangefs_cancel_request(rangefs_request* request);
/* Waits for the request, frees it and returns its result. A successful open sets the `*file` that
 * was passed to rangefs_begin_open. */
rangefs_status rangefs_finish_request(rangefs_request* request);

#ifdef __cplusplus
}
#endif

#endif /* RANGEFS_RANGEFS_H */
