/* Usage: print_lease_events ADDRESSES. Holds a lock in east/ledger, keeps the root group's file
 * `settings` open, and prints the name of each lease event until its input ends. */

#include <rangefs/rangefs.h>
#include <stdio.h>

static void print_event(void* context, rangefs_event event) {
  (void)context;
  if (event == RANGEFS_EVENT_LEASE_EXPIRED) puts("expired");
  if (event == RANGEFS_EVENT_LEASE_RESTORED) puts("restored");
  if (event == RANGEFS_EVENT_LOCKS_LOST) puts("lost");
}

int main(int argument_count, char** arguments) {
  const rangefs_client_options options = {.struct_size = sizeof options, .on_event = print_event};
  const uint32_t flags = RANGEFS_OPEN_READ | RANGEFS_OPEN_WRITE | RANGEFS_OPEN_CREATE;
  rangefs_client* client = NULL;
  rangefs_file* settings = NULL;
  rangefs_file* ledger = NULL;
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (argument_count != 2 || rangefs_connect(arguments[1], &options, &client) != RANGEFS_OK ||
      rangefs_open(client, "settings", flags, 0666, RANGEFS_WAIT_FOREVER, &settings) !=
          RANGEFS_OK ||
      rangefs_open(client, "east/ledger", flags, 0666, RANGEFS_WAIT_FOREVER, &ledger) !=
          RANGEFS_OK ||
      rangefs_lock(ledger, 0, 0, 4096, RANGEFS_EXCLUSIVE, RANGEFS_WAIT_FOREVER) != RANGEFS_OK) {
    puts(rangefs_get_error_message());
    return 1;
  }
  puts("locked");
  getchar();
  return 0;
}
