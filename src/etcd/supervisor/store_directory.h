#pragma once

#include <set>

#include "etcd/supervisor/wal.h"
#include "proto/store.pb.h"

namespace gangway::etcd {

// The files of this host's member of the store, in DATA_DIR/store.
//
//   etcd/           etcd's own, but for these:
//     history       see seen_history()
//     learner       see has_no_vote()
//     restored      see restored_backup()
//     seal          see next_seal()
//     voters        see voters()
//     witness       see is_current()
//   previous/       an earlier etcd/, until its replacement has caught up
//   current         see is_current()
//
// Every call blocks, briefly, and throws Error.
class StoreDirectory {
 public:
  StoreDirectory(Path path, const Path& run_dir, std::string boot_id)
      : path_(std::move(path)),
        expected_seal_(run_dir.empty() ? Path() : run_dir / "seal"),
        boot_id_(std::move(boot_id)) {}

  const Path& path() const { return path_; }
  Path etcd() const { return path_ / "etcd"; }

  // These three only while etcd is stopped.
  LogEnd log_end() const;
  void set_log_aside();
  enum class Room { kToRun, kToRejoin };
  bool has_room(Room room) const;
  void check_room(Room room) const;  // throws Error::kNoRoom

  // To be called once the member is up to date. It removes the log that was set aside.
  void note_caught_up();

  // Whether this member's log is known to have been only a learner's. Only while etcd is stopped.
  bool has_no_vote() const;
  void note_learner(uint64_t id);
  void forget_learner();

  // The store's voters, as this member last knew them. Empty if they were never noted, or the
  // note is damaged.
  std::set<std::string> voters() const;
  void note_voters(const std::set<std::string>& names);

  // LogEnd::latest_record of the backup from which the log was made, until the store itself says
  // so.
  std::optional<uint32_t> restored_backup() const;
  void note_restored_backup(uint32_t latest_record);
  void forget_restored_backup();

  // Which store the log belongs to, and how far that store had come. It is set aside with the log.
  // Empty if it was never saved, or is damaged. Any thread may save it.
  proto::SeenHistory seen_history() const;
  void save_seen_history(const proto::SeenHistory& seen) const;

  // Whether the disk is known to be as etcd left it: the member was up to date earlier in this
  // boot, with these very files. It may then start again as it is, like any Raft member.
  bool is_current() const;
  void forget_current();

  // Each start of etcd has a new seal, which must be broken first. The disk is then not current
  // until `text` is written to both files, which must be after etcd's last write. So no earlier
  // snapshot of the disk can pass for it.
  struct Seal {
    File file;
    File expected;
    std::string text;
  };
  Seal next_seal() const;
  static void break_seal(const Seal& seal);

 private:
  bool is_noted_as_learner() const;
  std::string stamp() const;
  bool has_stamp() const;
  bool was_rolled_back() const;

  const Path path_;
  const Path expected_seal_;  // where no rollback of the disk reaches it
  const std::string boot_id_;
};

}  // namespace gangway::etcd
