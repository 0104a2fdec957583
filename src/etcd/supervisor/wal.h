#pragma once

#include <compare>
#include <cstdint>
#include <set>

#include "base/file.h"

namespace gangway::etcd {

// The last entry of a member's log, ordered as Raft orders logs in an election.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;
  bool damaged = false;  // there is a log, but its end cannot be known; the others are 0
  // See proto::HaltedMember. read_log_end() sets the first and the last, as far as the log tells.
  bool has_no_vote = false;
  bool has_records = false;
  bool keeps_dying = false;
  uint32_t latest_record = 0;
  bool has_open_promotion = false;

  auto operator<=>(const LogEnd&) const = default;
  // Founding a store writes entries of term 1, and the first leader has term 2.
  bool has_history() const { return term > 1; }
  // `etcdctl snapshot restore` founds a store around an old database.
  bool is_restored() const { return term == 1 && has_records; }
};

// Throws Error::kInvalid unless read_log_end() has been tested with this etcd, whose log format is
// private. The argument is what `etcd --version` printed.
void check_etcd_version(std::string_view printed);

// Returns the end of the log that a stopped etcd will find in its data directory. It is all zeros
// if there is no log. A write that a loss of power interrupted ends the log. Any other bad record
// makes the log `damaged`. The log is synced first, so that the answer survives a loss of power.
// Blocks.
LogEnd read_log_end(const Path& etcd_data);

// The id of the member whose log that is, or 0 if the log does not say. Blocks.
uint64_t read_member_id(const Path& etcd_data);

// The ids that the log removes after it has last added a voter, committed or not. Blocks.
std::set<uint64_t> read_unseated(const Path& etcd_data);

// Marks every entry in the log of a stopped etcd as committed. `etcd --force-new-cluster` drops the
// others, though the last of them may have been acknowledged. Blocks.
void commit_whole_log(const Path& etcd_data);

// Marks only the entries up to the open promotion, if there is one. Blocks.
void commit_promotion(const Path& etcd_data);

}  // namespace gangway::etcd
