// A storage daemon on the replica library, for the scripts that import limits_common.py.
// Each shard is a counter in a mapped file. Each shard's client sits in its primary's daemon, and
// notes what it is told on a board that all share.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <tenure/replica.h>
#include <time.h>
#include <unistd.h>

typedef uint64_t u64;
typedef uint32_t u32;
enum { MOST = 1024 };
enum {
  HELD,
  ACKED,
  FAILED,
  GAINED,
  LOST,
  LOST_ALL,
  CHANGED,
  DECIDED,
  REFUSED,
  RELEASE,
  DEAD,
  FILLS,
  LOGS,
  WRONG,
  JOBS
};
struct board {
  u64 round, rate, failed_disks, jobs_a_second, pad[4];
  u64 counts[MOST][16];
} * board;
u64* acked;  // The highest value that was acknowledged.
u32* done;   // The last round in which a write began that was acknowledged.
struct row {
  u64 side;
  struct {
    struct tenure_stamp stamp;
    u64 value;
  } slot[2];
} * disk;
struct held {
  u64 token, floor;
  u32 round, place;
  char open;
} * held;
u32 *list, listed, self, servers, shards, open_calls;
u64 *counts, disk_ns;
const char* top;
struct tenure_replica* replica;
int poller;
struct buffer {
  char* bytes;
  size_t from, to, room;
};
struct peer {
  int fd;
  u64 tried;
  struct buffer out;
} peers[MOST];
struct buffer inputs[8192];
struct job {
  u64 due;
  struct tenure_action action;
} * jobs;
u64 first_job, last_job, job_room = 1 << 22;

u64 now() {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000ull + t.tv_nsec;
}

u64 setting(const char* name, u64 usual) {
  return getenv(name) ? strtoull(getenv(name), 0, 10) : usual;
}

void* map(const char* name, size_t size) {
  char path[300];
  snprintf(path, sizeof path, "%s/%s", top, name);
  int fd = open(path, O_RDWR | O_CREAT, 0600);
  if (fd < 0 || ftruncate(fd, size)) exit(2);
  return mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
}

char* reserve(struct buffer* b, size_t size) {
  if (b->from == b->to) b->from = b->to = 0;
  if (b->to + size > b->room && b->from)
    memmove(b->bytes, b->bytes + b->from, b->to - b->from), b->to -= b->from, b->from = 0;
  if (b->to + size > b->room) b->bytes = realloc(b->bytes, b->room = 2 * (b->to + size));
  return b->bytes + b->to;
}

struct sockaddr_un address_of(u32 id) {
  struct sockaddr_un a = {AF_UNIX};
  snprintf(a.sun_path, sizeof a.sun_path, "%s/socket-%u", top, id);
  return a;
}

void watch(int op, int fd, u32 events, u64 tag) {
  epoll_ctl(poller, op, fd, &(struct epoll_event){events, {.u64 = tag}});
}
void send_to(u32 id, const char* data, u32 size) {
  struct peer* p = &peers[id];
  if (!p->fd && now() > p->tried + 10000000) {
    struct sockaddr_un a = address_of(id);
    p->tried = now();
    p->fd = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0);
    if (connect(p->fd, (void*)&a, sizeof a))
      close(p->fd), p->fd = 0;
    else
      setsockopt(p->fd, SOL_SOCKET, SO_SNDBUFFORCE, &(int){4 << 20}, 4),
          watch(EPOLL_CTL_ADD, p->fd, EPOLLOUT | EPOLLET, 0);
  }
  if (!p->fd || p->out.to - p->out.from > (64 << 20)) return;
  u32 head[2] = {self, size};
  char* at = reserve(&p->out, 8 + size);
  memcpy(at, head, 8), memcpy(at + 8, data, size), p->out.to += 8 + size;
}

void flush() {
  for (struct peer* p = peers; p < peers + servers; ++p) {
    if (p->out.from == p->out.to) continue;
    ssize_t n = send(p->fd, p->out.bytes + p->out.from, p->out.to - p->out.from, MSG_NOSIGNAL);
    if (n > 0)
      p->out.from += n;
    else if (errno != EAGAIN)
      close(p->fd), p->fd = 0, p->out.from = p->out.to = 0;
  }
}

void receive(int fd) {
  struct buffer* b = &inputs[fd];
  ssize_t n;
  while ((n = read(fd, reserve(b, 1 << 18), 1 << 18)) > 0) b->to += n;
  if (n == 0 || errno != EAGAIN) return close(fd), (void)(b->from = b->to = 0);
  for (u32 head[2]; b->to - b->from >= 8 &&
                    (memcpy(head, b->bytes + b->from, 8), b->to - b->from >= 8 + head[1]);
       b->from += 8 + head[1])
    tenure_replica_receive(replica, head[0], b->bytes + b->from + 8, head[1]);
}

void do_job(const struct tenure_action* a) {
  struct row* row = &disk[a->shard];
  __typeof__(row->slot[0]) s = row->slot[row->side];
  if (a->kind == TENURE_DO_WRITE) ++s.value;
  if (a->kind == TENURE_DO_ERASE) s.value = 0;
  if (a->kind == TENURE_DO_APPLY_PIECE) memcpy(&s.value, a->data, 8), ++counts[FILLS];
  if (a->has_stamp)
    s.stamp = a->stamp, row->slot[!row->side] = s,
    __atomic_store_n(&row->side, !row->side, __ATOMIC_RELEASE);
  tenure_replica_finish(replica, a->id, &s.value, 8, true);
}

// The disk does jobs in order, and at most so many in a second.
u64 when_done() {
  static u64 last;
  u64 soonest = now() + disk_ns,
      after_last = last + (board->jobs_a_second ? 1000000000 / board->jobs_a_second : 0);
  ++counts[JOBS];
  return last = soonest > after_last ? soonest : after_last;
}

void let_go(u32 shard) {
  struct held* h = &held[shard];
  if (h->token) h->token = 0, list[h->place] = list[--listed], held[list[listed]].place = h->place;
}

void note(const struct tenure_event* e) {
  if (e->kind >= TENURE_GAINED && e->kind <= TENURE_DEAD)
    ++counts[GAINED + e->kind - TENURE_GAINED];
  if (e->kind == TENURE_GAINED && e->shard < shards) {
    if (!held[e->shard].token) held[e->shard].place = listed, list[listed++] = e->shard;
    held[e->shard].token = e->token;
  }
  if (e->kind == TENURE_LOST && e->shard < shards) let_go(e->shard);
  if (e->kind == TENURE_LOST_ALL)
    while (listed) let_go(list[0]);
}

void answer(const struct tenure_action* a) {
  struct held* h = &held[a->id];
  h->open = 0, --open_calls;
  if (a->outcome != TENURE_DONE) return (void)++counts[FAILED];
  u64 value, before = acked[a->id];
  memcpy(&value, a->data, 8);
  if (value <= h->floor)
    ++counts[WRONG], printf("WRONG shard %lu: a write made %lu, after %lu was acknowledged\n",
                            a->id, value, h->floor);
  while (before < value && !__atomic_compare_exchange_n(&acked[a->id], &before, value, 0,
                                                        __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)) {
  }
  if (done[a->id] < h->round) done[a->id] = h->round;
  ++counts[ACKED];
}

void write_to(u32 shard) {
  struct held* h = &held[shard];
  if (h->open) return;
  h->open = 1, ++open_calls, h->floor = __atomic_load_n(&acked[shard], __ATOMIC_SEQ_CST),
  h->round = board->round;
  tenure_replica_write(replica, shard, shard, "+", 1);
}

int main(int argc, char** argv) {
  prctl(PR_SET_PDEATHSIG, 9);
  setlinebuf(stdout);
  top = argv[1], self = atoi(argv[2]), servers = atoi(argv[3]), shards = atoi(argv[4]),
  disk_ns = setting("DISK_US", 0) * 1000;
  char name[32];
  sprintf(name, "disk-%u", self);
  board = map("board", sizeof *board), acked = map("acked", 8ull * shards),
  done = map("done", 4ull * shards), disk = map(name, sizeof *disk * shards);
  counts = board->counts[self], held = calloc(shards, sizeof *held), list = calloc(shards, 4),
  jobs = calloc(job_room, sizeof *jobs);
  replica =
      tenure_replica_open(&(struct tenure_replica_options){.pod = {.address = argv[5],
                                                                   .server = self,
                                                                   .ttl_ms = setting("TTL_MS", 150),
                                                                   .token = getenv("TENURE_TOKEN")},
                                                           .tells_events = true});
  for (u32 shard = 0; shard < shards; ++shard)
    if (disk[shard].slot[disk[shard].side].stamp.token)
      tenure_replica_load(replica, shard, &disk[shard].slot[disk[shard].side].stamp);
  struct sockaddr_un a = address_of(self);
  int listener = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0);
  unlink(a.sun_path);
  if (bind(listener, (void*)&a, sizeof a) || listen(listener, 4096)) return perror("listen"), 2;
  poller = epoll_create1(0);
  watch(EPOLL_CTL_ADD, listener, EPOLLIN, listener),
      watch(EPOLL_CTL_ADD, tenure_replica_fd(replica), EPOLLIN, 0);
  u64 swept = now(), next = 0, logged = 0, logged_since = 0;
  for (double owed = 0;;) {
    struct epoll_event events[64];
    int count = epoll_wait(poller, events, 64, first_job < last_job ? 1 : 20), got;
    for (int i = 0, fd; i < count; ++i) {
      if (events[i].data.u64 == (u64)listener)
        while ((fd = accept4(listener, 0, 0, SOCK_NONBLOCK)) >= 0)
          watch(EPOLL_CTL_ADD, fd, EPOLLIN, fd);
      else if (events[i].data.u64)
        receive(events[i].data.u64);
    }
    for (u64 t = now(), n = 0;
         first_job < last_job && jobs[first_job % job_room].due <= t && n < 16384; ++n)
      do_job(&jobs[first_job++ % job_room].action);
    if (first_job == last_job) first_job = last_job = 0;
    if (now() > swept + 20000000) {  // Each shard is written once in each round, and random ones at
                                     // the board's rate.
      owed += board->rate * (now() - swept > 100000000 ? 0.1 : (now() - swept) / 1e9),
          swept = now();
      for (u32 i = 0, begun = 0; i < listed && i < 8192 && begun < 512; ++i) {
        u32 shard = list[next++ % listed];
        if (done[shard] < board->round && !held[shard].open) write_to(shard), ++begun;
      }
      for (; owed >= 1; --owed)
        if (listed) write_to(list[random() % listed]);
    }
    struct tenure_action action;
    for (u32 n = 1; (got = tenure_replica_next(replica, &action)) > 0; ++n) {
      if (action.kind == TENURE_DO_SEND)
        send_to(action.server, action.data, action.size);
      else if (action.kind == TENURE_DO_ANSWER)
        answer(&action);
      else if (action.kind == TENURE_DO_NOTE)
        note(action.event);
      else if (action.kind == TENURE_DO_LOG) {
        ++counts[LOGS];
        if (now() > logged_since + 1000000000) logged_since = now(), logged = 0;
        if (++logged < 5)
          printf("%.3f shard %u: %.*s\n", now() / 1e9, action.shard, (int)action.size, action.data);
      } else if (self < 64 && board->failed_disks >> self & 1)
        continue;  // A failed job is never finished.
      else if (disk_ns)
        jobs[last_job++ % job_room] = (struct job){when_done(), action};
      else
        do_job(&action);
      if (n % 4096 == 0 || action.size > 4096) flush();
    }
    if (got < 0) return printf("ended: %s\n", tenure_replica_error(replica)), 1;
    flush();
    counts[HELD] = listed;
  }
}
