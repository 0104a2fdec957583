#pragma once

#include <functional>
#include <map>
#include <set>

#include "vault/log.h"

namespace gangway::replication {

// Bounds what each neighbour can put into this host's vault in one gang. A state machine without
// I/O. It forgets all when the daemon restarts.
//
// A writer may put as much as its sources have allowed (allowance.h). Beyond that, it may put until
// it has taken as much as is left.
class MirrorShares {
 public:
  static constexpr size_t kMaxLogs = 1024;  // a writer starts one with each start of its daemon

  // Throws Error::kNoRoom if the log is new, and the writer has too many.
  void add_log(const std::string& gang, const std::string& writer, vault::LogId log);
  void allow(const std::string& gang, const std::string& writer, uint64_t transfer, uint64_t bytes);
  // `free_bytes` is called only if it matters. It gives 0 if the disk refuses frames by itself.
  bool has_room(const std::string& gang, const std::string& writer,
                const std::function<uint64_t()>& free_bytes);
  void add_frame(const std::string& gang, const std::string& writer, vault::Extent extent);
  void keep_only(const std::function<bool(const std::string& gang)>& is_open);

 private:
  struct Share {
    std::set<vault::LogId> logs;
    std::map<uint64_t, uint64_t> allowances;  // by transfer
    uint64_t offered = 0;                     // their sum
    uint64_t bytes = 0;
    uint64_t allowed = 0;  // up to which the disk need not be looked at again
    uint64_t end = 0;      // of the latest frame
  };

  std::map<std::string, std::map<std::string, Share>> shares_;  // by gang and writer
};

}  // namespace gangway::replication
