// serve SERVER HOST:PORT TTL_MS: a storage daemon with no data. It holds its server's tenures, and
// prints each event. TENURE_TOKEN and TENURE_CA_FILE let it into a pod with tokens or TLS.
//
//   cc serve.c -o serve $(pkg-config --cflags --libs tenure-serve)
#include <inttypes.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <tenure/serve.h>

static void show(const char* what, const struct tenure_event* event) {
  printf("%s %" PRIu32 " %" PRIu64 " %" PRIu64, what, event->shard, event->token,
         event->set.version);
  for (uint32_t i = 0; i < event->set.count; ++i) printf(" %" PRIu32, event->set.servers[i]);
  putchar('\n');
}

static void take(struct tenure_link* link, const struct tenure_event* event) {
  switch (event->kind) {
    case TENURE_GAINED:  // Fence the set's copies with the token, and then serve.
      show("GAINED", event);
      tenure_taken_over(link, event->shard, event->token);
      break;
    case TENURE_LOST:
      show("LOST", event);
      break;
    case TENURE_LOST_ALL:
      show("LOST_ALL", event);
      break;
    case TENURE_RELEASE:  // First finish the shard's writes, and take no more.
      show("RELEASE", event);
      tenure_release(link, event->shard, event->token);
      break;
    default:
      break;
  }
}

int main(int argc, char** argv) {
  if (argc != 4) {
    fputs("usage: serve SERVER HOST:PORT TTL_MS\n", stderr);
    return 2;
  }
  const struct tenure_options options = {.server = strtoul(argv[1], NULL, 10),
                                         .address = argv[2],
                                         .ttl_ms = strtoul(argv[3], NULL, 10),
                                         .token = getenv("TENURE_TOKEN"),
                                         .ca_file = getenv("TENURE_CA_FILE")};
  struct tenure_link* link = tenure_open(&options);
  struct pollfd ready = {.fd = tenure_fd(link), .events = POLLIN};
  struct tenure_event event;
  for (int got; (got = tenure_next(link, &event)) >= 0;) {
    if (got) {
      take(link, &event);
    } else {
      fflush(stdout);
      poll(&ready, 1, -1);  // Beside the descriptors of your own clients and disks.
    }
  }
  fflush(stdout);
  fprintf(stderr, "serve: %s\n", tenure_error(link));
  tenure_close(link);
  return 1;
}
