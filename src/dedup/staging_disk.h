#pragma once

#include "vault/vault.h"

namespace gangway::dedup {

// The part of a host's vault that holds staged pages, of all gangs. Those are only hints, so they
// leave a share of the disk free, and are erased if it fills up anyway. Loop only.
class StagingDisk {
 public:
  using Logs = std::vector<std::shared_ptr<vault::Log>>;

  StagingDisk(vault::Vault& vault, const std::string& host, uint64_t max_bytes)
      : vault_(vault), writer_(host + " staging"), max_bytes_(max_bytes) {}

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
  const uint64_t max_bytes_;
  uint64_t reserved_ = 0;
  CondVar released_;
  Semaphore erasing_;
};

}  // namespace gangway::dedup
