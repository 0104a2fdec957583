#include "etcd/supervisor/disk_probe.h"

#include <fcntl.h>

#include <algorithm>

#include "base/pool.h"

namespace gangway::etcd {
namespace {

constexpr Duration kInterval = 500ms;
constexpr Duration kSlowSync = 10ms;  // about a whole transaction on sound disks
constexpr int kMuchSlower = 4;        // so that two similar disks do not take turns

}  // namespace

Task<> DiskProbe::run() {
  const auto time_one_sync = [this] {
    const File file = File::open(file_, O_WRONLY | O_CREAT);
    const Time began = now();
    file.write_at(0, as_bytes("probe"));
    file.sync();
    return now() - began;
  };
  for (size_t count = 0;; ++count) {
    const Time next = now() + kInterval;
    try {
      times_[count % times_.size()] = co_await blocking().run(time_one_sync);
    } catch (const Error&) {
      times_ = {};  // etcd reports a disk that fails
    }
    co_await sleep(next - now());
  }
}

Duration DiskProbe::sync_time() const { return std::ranges::min(times_); }

bool DiskProbe::is_slow() const { return sync_time() > kSlowSync; }

bool DiskProbe::is_much_slower_than(Duration other_sync_time) const {
  return other_sync_time > 0s && sync_time() > kMuchSlower * other_sync_time;
}

}  // namespace gangway::etcd
