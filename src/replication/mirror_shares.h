#pragma once

#include <functional>
#include <map>
#include <set>

#include "vault/log.h"

namespace gangway::replication {

// Bounds what each neighbour can put into this host's vault in one gang. A state machine without
// I/O. It forgets all when the daemon restarts.
//
// A writer to which the gang has opened no move may put until it has taken as much as is left. The
// bytes of a destination have no bound, since an honest log has none: a guest may write for any
// time, and the pages of an aborted move or a deleted guest stay in it.
class MirrorShares {
 public:
  static constexpr size_t kMaxLogs = 1024;  // a writer starts one with each start of its daemon

  // Throws Error::kNoRoom if the log is new, and the writer has too many.
  void add_log(const std::string& gang, const std::string& writer, vault::LogId log);
  // `free_bytes` is called only if it matters. It gives 0 if the disk refuses frames by itself.
  bool has_room(const std::string& gang, const std::string& writer, bool is_destination,
                const std::function<uint64_t()>& free_bytes);
  void add_frame(const std::string& gang, const std::string& writer, vault::Extent extent);
  void keep_only(const std::function<bool(const std::string& gang)>& is_open);

 private:
  struct Share {
    std::set<vault::LogId> logs;
    uint64_t bytes = 0;
    uint64_t allowed = 0;  // up to which the disk need not be looked at again
    uint64_t end = 0;      // of the latest frame
  };

  std::map<std::string, std::map<std::string, Share>> shares_;  // by gang and writer
};

}  // namespace gangway::replication
