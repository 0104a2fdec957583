#pragma once

#include "vault/vault.h"

namespace gangway::dedup {

struct StagingLimits {
  uint64_t disk_bytes = UINT64_MAX;
  uint64_t memory_bytes = UINT64_MAX;  // what the daemon has beyond the needs of a drain
};
constexpr std::string_view kNoMemoryToStage =
    "daemon_memory has no room for more staged pages; raise it, or cancel the staging to drop the "
    "outdated ones";

// The part of a host's vault that holds staged pages, of all gangs. Those are only hints, so they
// leave a share of the disk free, and are erased if it fills up anyway. Loop only.
class StagingDisk {
 public:
  using Logs = std::vector<std::shared_ptr<vault::Log>>;

  // The StagedPages of all gangs.
  struct Contents {
    std::function<uint64_t()> memory_bytes;
    std::function<Task<bool>()> sweep;  // false if that would gain nothing
  };

  StagingDisk(vault::Vault& vault, const std::string& host, StagingLimits limits, Contents contents)
      : vault_(vault),
        writer_(host + " staging"),
        limits_(limits),
        contents_(std::move(contents)) {}

  const StagingLimits& limits() const { return limits_; }
  // Throws Error::kNoRoom unless stagings may take that much more of the daemon's memory.
  void check_memory(uint64_t more) const;

  // A log's id tells whether it is one of these, so that needs no key.
  bool owns(const vault::Log& log) const;
  Logs logs() const;
  bool has_logs_of(const std::string& gang) const;
  std::shared_ptr<vault::Log> new_log(const std::string& gang);
  uint64_t bytes() const;

  // Holds that much room while the result lives. Throws Error::kNoRoom if there is none, even once
  // all other reservations have ended.
  Task<std::shared_ptr<const void>> reserve(uint64_t bytes);
  // Erases logs for as long as the disk is nearly full. Those that `is_in_use` accepts go last.
  Task<> give_way(std::function<bool(const vault::Log&)> is_in_use);

 private:
  std::string why_no_room(uint64_t more) const;
  bool is_nearly_full() const;

  vault::Vault& vault_;
  const std::string writer_;
  const StagingLimits limits_;
  const Contents contents_;
  Semaphore reserving_;
  uint64_t reserved_ = 0;
  CondVar released_;
  Semaphore erasing_;
};

}  // namespace gangway::dedup
