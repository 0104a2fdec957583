#include "replication/mirror_shares.h"

namespace gangway::replication {
namespace {

constexpr uint64_t kMaxBetweenLooks = 16 * kMiB;
constexpr uint64_t kBlockBytes = 4 * kKiB;

}  // namespace

void MirrorShares::add_log(const std::string& gang, const std::string& writer, vault::LogId log) {
  std::set<vault::LogId>& logs = shares_[gang][writer].logs;
  if (logs.size() >= kMaxLogs && !logs.contains(log))
    throw Error(Error::kNoRoom, "{} has had its share of this vault: {} logs", writer, kMaxLogs);
  logs.insert(log);
}

void MirrorShares::allow(const std::string& gang, const std::string& writer, uint64_t transfer,
                         uint64_t bytes) {
  Share& share = shares_[gang][writer];
  uint64_t& known = share.allowances[transfer];
  if (bytes > known) share.offered += bytes - std::exchange(known, bytes);
}

bool MirrorShares::has_room(const std::string& gang, const std::string& writer,
                            const std::function<uint64_t()>& free_bytes) {
  Share& share = shares_[gang][writer];
  if (share.bytes <= std::max(share.offered, share.allowed)) return true;
  const uint64_t free = free_bytes();
  if (free <= share.bytes) return free == 0;
  share.allowed = share.bytes + std::min((free - share.bytes) / 2, kMaxBetweenLooks);
  return true;
}

// A frame that does not follow the last may take a block more at each end.
void MirrorShares::add_frame(const std::string& gang, const std::string& writer,
                             vault::Extent extent) {
  Share& share = shares_[gang][writer];
  const bool follows = std::exchange(share.end, extent.end()) == extent.offset();
  share.bytes += extent.end() - extent.offset() + (follows ? 0 : 2 * kBlockBytes);
}

void MirrorShares::keep_only(const std::function<bool(const std::string& gang)>& is_open) {
  std::erase_if(shares_, [&](const auto& entry) { return !is_open(entry.first); });
}

}  // namespace gangway::replication
