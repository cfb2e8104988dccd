// A table of rows in ps-lite, behind C functions for ps_lite.py.
//
// ps-lite moves keys and values, and leaves the table to its user. This one is tuned as embedps's is: an open-addressed
// index and the rows lie in huge pages, and both are prefetched a block at a time.

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "ps/ps.h"

namespace {

constexpr size_t kBlock = 256, kAhead = 12;

struct Row { float values[DIM]; };
struct Slot { ps::Key key; Row* row; };

template <typename T> T* Huge(size_t count) {
  void* start = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(start != MAP_FAILED);
  madvise(start, count * sizeof(T), MADV_HUGEPAGE);
  return static_cast<T*>(start);
}

void Prefetch(const Row* row) {
  for (size_t at = 0; at < DIM; at += 16) __builtin_prefetch(row->values + at);
}

class Table {
 public:
  Table(ps::Key first, size_t rows) : count_(2 * rows), slots_(Huge<Slot>(count_)) {
    Row* all = Huge<Row>(rows);
    for (size_t row = 0; row < rows; row++) {
      all[row] = {};
      *Find(first + row) = {first + row, all + row};
    }
  }

  // Calls `work` with the place and the row of each key.
  template <typename Work> void Each(const ps::SArray<ps::Key>& keys, Work work) {
    for (size_t start = 0; start < keys.size(); start += kBlock) {
      const size_t count = std::min(kBlock, keys.size() - start);
      Row* rows[kBlock];
      for (size_t at = 0; at < count; at++) __builtin_prefetch(Home(keys[start + at]));
      for (size_t at = 0; at < count; at++) rows[at] = Find(keys[start + at])->row;
      for (size_t at = 0; at < count; at++) Prefetch(rows[at]);
      for (size_t at = 0; at < count; at++) {
        Prefetch(rows[std::min(at + kAhead, count - 1)]);
        work(start + at, rows[at]->values);
      }
    }
  }

 private:
  Slot* Home(ps::Key key) { return slots_ + (static_cast<__uint128_t>(key * 0x9e3779b97f4a7c15) * count_ >> 64); }

  Slot* Find(ps::Key key) {
    Slot* slot = Home(key);
    while (slot->row && slot->key != key) slot = slot + 1 == slots_ + count_ ? slots_ : slot + 1;
    return slot;
  }

  size_t count_;
  Slot* slots_;
};

ps::KVWorker<float>* worker;

}  // namespace

// Returns once the scheduler, all servers and all workers have called it. The environment says which this is.
extern "C" void join() {
  // Or each message would be mapped, faulted in and unmapped.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  ps::Start(0);
  if (ps::IsWorker()) worker = new ps::KVWorker<float>(0, 0);
}

extern "C" void serve(size_t rows) {
  auto* table = new Table(ps::Postoffice::Get()->GetServerKeyRanges()[ps::MyRank()].begin(), rows);
  auto* server = new ps::KVServer<float>(0);
  server->set_request_handle([table](const ps::KVMeta& meta, const ps::KVPairs<float>& asked, ps::KVServer<float>* server) {
    ps::KVPairs<float> answer;
    if (meta.push) {
      const float* gradients = asked.vals.data();
      table->Each(asked.keys, [=](size_t at, float* __restrict row) {
        for (size_t column = 0; column < DIM; column++) row[column] -= float(LEARNING_RATE) * gradients[at * DIM + column];
      });
    } else {
      const size_t floats = asked.keys.size() * DIM;
      float* out = new float[floats];
      answer.keys = asked.keys;
      answer.vals.reset(out, floats, [](float* values) { delete[] values; });
      table->Each(asked.keys, [=](size_t at, float* row) { std::memcpy(out + at * DIM, row, sizeof(Row)); });
    }
    server->Response(meta, answer);
  });
}

// The arrays of these two are not copied, and must live until the request has been awaited.
extern "C" int pull(ps::Key* keys, size_t count, float* rows) {
  static ps::SArray<float> values;
  values = ps::SArray<float>(rows, count * DIM);
  return worker->ZPull(ps::SArray<ps::Key>(keys, count), &values);
}

extern "C" int push(ps::Key* keys, size_t count, float* gradients) {
  return worker->ZPush(ps::SArray<ps::Key>(keys, count), ps::SArray<float>(gradients, count * DIM));
}

extern "C" void await_request(int request) { worker->Wait(request); }
