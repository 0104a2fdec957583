#include "dedup/staging_disk.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "ledger/rules/proofs.h"

namespace gangway::dedup {
namespace {

// A drain can write this much between two looks at the disk.
constexpr uint64_t kEraseBelow = 64 * kMiB;
// A staging must not erase itself, although its log takes up to 64 MiB ahead of its frames.
constexpr uint64_t kLeftFree = 3 * kEraseBelow;
constexpr uint64_t kStagedForEachByteFree = 4;

}  // namespace

bool StagingDisk::owns(const vault::Log& log) const {
  return ledger::is_log_of(log.id(), log.gang(), writer_);
}

StagingDisk::Logs StagingDisk::logs() const {
  Logs logs = vault_.logs();
  std::erase_if(logs, [&](const auto& log) { return !owns(*log); });
  return logs;
}

bool StagingDisk::has_logs_of(const std::string& gang) const {
  return std::ranges::count(logs(), gang, &vault::Log::gang) != 0;
}

std::shared_ptr<vault::Log> StagingDisk::new_log(const std::string& gang) {
  auto log = vault_.log(gang, ledger::new_log_id(gang, writer_));
  if (limits_.disk_bytes != UINT64_MAX) log->allocate_exactly();
  return log;
}

uint64_t StagingDisk::bytes() const {
  if (!vault_.disk().fault().empty()) return 0;
  uint64_t sum = 0;
  for (const auto& log : logs()) sum += log->file_bytes();
  return sum;
}

void StagingDisk::check_memory(uint64_t more) const {
  if (contents_.memory_bytes() + more > limits_.memory_bytes)
    throw Error(Error::kNoRoom, "{}", kNoMemoryToStage);
}

std::string StagingDisk::why_no_room(uint64_t more) const {
  if (const std::string fault = vault_.disk().fault(); !fault.empty())
    return "its destination's disk has failed: " + fault;
  // A page may need a frame of its own, with a block for its label. The guests' lists follow as
  // their passes end.
  const uint64_t overhead = more + contents_.memory_bytes();
  for (const auto& log : logs()) more += log->queued_bytes();
  const uint64_t staged = bytes() + more;
  if (staged + overhead > limits_.disk_bytes)
    return fmt::format("its destination's staging_disk is only {}",
                       format_bytes(limits_.disk_bytes));
  if (contents_.memory_bytes() > limits_.memory_bytes) return std::string(kNoMemoryToStage);
  const uint64_t free = vault_.free_bytes();
  if (free < more + std::max(kLeftFree, staged / kStagedForEachByteFree))
    return fmt::format("its destination's disk has only {} left", format_bytes(free));
  return "";
}

Task<std::shared_ptr<const void>> StagingDisk::reserve(uint64_t bytes) {
  const Semaphore::Permit turn = co_await reserving_.acquire();
  for (std::string why_not; !(why_not = why_no_room(reserved_ + bytes)).empty();) {
    if (reserved_ > 0) {
      co_await released_.wait();
    } else if (const bool has_swept = co_await contents_.sweep(); !has_swept) {
      throw Error(Error::kNoRoom, "{}", why_not);
    }
  }
  reserved_ += bytes;
  co_return std::shared_ptr<const void>(this, [this, bytes](const void*) {
    reserved_ -= bytes;
    released_.notify();
  });
}

// A disk that has failed may recover, and erasing would not help it.
bool StagingDisk::is_nearly_full() const {
  return vault_.disk().fault().empty() && vault_.free_bytes() < kEraseBelow;
}

Task<> StagingDisk::give_way(std::function<bool(const vault::Log&)> is_in_use) {
  const Semaphore::Permit permit = co_await erasing_.acquire();
  Logs victims = logs();
  std::ranges::partition(victims, [&](const auto& log) { return !is_in_use(*log); });
  for (const auto& log : victims) {
    if (!is_nearly_full()) break;
    spdlog::warn("the disk is nearly full; erasing {} of staged pages (drain={})",
                 format_bytes(log->file_bytes()), log->gang());
    co_await vault_.remove(log);
  }
}

}  // namespace gangway::dedup
