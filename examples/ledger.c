/* Adds AMOUNT to the balance of ACCOUNT in a ledger file, and prints the new balance.
 * Each account is a 4096-byte record that starts with a little-endian 64-bit balance.
 *
 *   cc ledger.c $(pkg-config --cflags --libs rangefs) -o ledger
 */
#include <endian.h>
#include <inttypes.h>
#include <rangefs/rangefs.h>
#include <stdio.h>

enum { RECORD_SIZE = 4096 };
static const int64_t LOCK_TIMEOUT_NS = INT64_C(120) * 1000 * 1000 * 1000;

static rangefs_status post_amount(rangefs_file* ledger, uint32_t account, int64_t amount) {
  const uint64_t offset = (uint64_t)account * RECORD_SIZE;
  rangefs_status status =
      rangefs_lock(ledger, 0, offset, RECORD_SIZE, RANGEFS_EXCLUSIVE, LOCK_TIMEOUT_NS);
  if (status != RANGEFS_OK) return status;

  uint64_t stored = 0; /* Stays 0 past the end of the file. */
  size_t read_size = 0;
  status = rangefs_read(ledger, offset, &stored, sizeof stored, &read_size);
  stored = htole64(le64toh(stored) + (uint64_t)amount);
  if (status == RANGEFS_OK) status = rangefs_write(ledger, offset, &stored, sizeof stored, 0);
  if (status == RANGEFS_OK) printf("%" PRId64 "\n", (int64_t)le64toh(stored));

  const rangefs_status unlock_status = rangefs_unlock(ledger, 0, offset, RECORD_SIZE);
  return status != RANGEFS_OK ? status : unlock_status;
}

int main(int argc, char** argv) {
  uint32_t account = 0;
  int64_t amount = 0;
  char suffix = 0;
  if (argc != 5 || sscanf(argv[3], "%" SCNu32 "%c", &account, &suffix) != 1 ||
      sscanf(argv[4], "%" SCNd64 "%c", &amount, &suffix) != 1) {
    fprintf(stderr, "usage: %s HOST:PORT PATH ACCOUNT AMOUNT\n", argv[0]);
    return 2;
  }
  rangefs_client* client = NULL;
  rangefs_file* ledger = NULL;
  const uint32_t flags = RANGEFS_OPEN_READ | RANGEFS_OPEN_WRITE | RANGEFS_OPEN_CREATE;
  rangefs_status status = rangefs_connect(argv[1], NULL, &client);
  if (status == RANGEFS_OK) {
    status =
        rangefs_open(client, argv[2], flags, RANGEFS_DEFAULT_MODE, RANGEFS_WAIT_FOREVER, &ledger);
  }
  if (status == RANGEFS_OK) status = post_amount(ledger, account, amount);
  if (status == RANGEFS_OK) status = rangefs_close(ledger);
  if (status != RANGEFS_OK) fprintf(stderr, "ledger: %s\n", rangefs_get_error_message());
  rangefs_free_file(ledger);
  rangefs_free_client(client);
  return status == RANGEFS_OK ? 0 : 1;
}
