#include "ledger/server/write_shares.h"

#include <spdlog/spdlog.h>

namespace gangway::ledger {
namespace {

// A host may take up its 2,048 domains at once. After that it can write 10 MB between two
// compactions, five minutes apart.
constexpr double kBurstBytes = 24 * kMiB;
constexpr double kBytesPerSecond = 32 * kKiB;
constexpr size_t kBytesPerKey = 100;  // what the store adds to each version

}  // namespace

void WriteShares::charge(const std::string& host, const etcd::Transaction& transaction,
                         size_t later_bytes) {
  size_t bytes = later_bytes;
  for (const auto& [key, value] : transaction.writes)
    bytes += kBytesPerKey + key.size() + (value ? value->size() : 0);
  if (bytes == 0) return;
  Time& paid_until = paid_until_[host];
  const Time next = std::max(paid_until, now()) + from_seconds(bytes / kBytesPerSecond);
  if (next > now() + from_seconds(kBurstBytes / kBytesPerSecond)) {
    if (now() >= next_warning_) {
      next_warning_ = now() + 10s;
      spdlog::warn("{} has written too much to the store, so its calls wait", host);
    }
    throw Error(Error::kUnknown, "{} has written too much to the store; try again later", host);
  }
  paid_until = next;
}

}  // namespace gangway::ledger
