#pragma once

#include <map>

#include "proto/ledger.pb.h"
#include "vault/log.h"

namespace gangway::vault {

// A host's logs, its own and those that it mirrors: the files GANG.ID.log of one directory. Loop
// only.
class Vault {
 public:
  explicit Vault(Path directory);  // blocks

  // Probes the disk for ever. It calls `on_change` when the disk fails, when it works again, and
  // when frames have been lost.
  Task<> watch(std::function<void()> on_change);

  void note_damage() { ++disk_->losses; }  // in a frame that should be here

  using Secrets = std::function<std::string(LogId)>;  // of one gang's logs in this rack
  // Calls `get`, unless that has succeeded for this gang before.
  Task<> unlock(std::string gang, std::function<Task<Secrets>()> get);

  // Its file appears with its first frame. Throws Error::kInvalid if no gang can have that id.
  std::shared_ptr<Log> log(const std::string& gang, LogId id);
  std::shared_ptr<Log> find(const std::string& gang, LogId id) const;  // throws Error::kNotFound
  // As those two, for the log of an image. The image's record has the key.
  std::shared_ptr<Log> log(const proto::Image& image);
  std::shared_ptr<Log> find(const proto::Image& image) const;
  std::vector<std::shared_ptr<Log>> logs() const;
  size_t size() const { return logs_.size(); }
  Task<> remove(std::shared_ptr<Log> log);

  // Zero while the disk refuses a write or has a fault, whatever the file system reports.
  uint64_t free_bytes() const;
  const Path& directory() const { return directory_; }
  Disk& disk() { return *disk_; }
  const Disk& disk() const { return *disk_; }

 private:
  void add_logs(const std::vector<Path>& files);
  Task<> probe();
  void derive_key(Log& log) const;

  const Path directory_;
  const std::shared_ptr<Disk> disk_ = std::make_shared<Disk>();
  bool unlisted_ = false;  // the directory may have logs that are not in `logs_`
  Semaphore unlocking_;
  std::map<std::string, Secrets> secrets_;  // by gang
  std::map<std::pair<std::string, LogId>, std::shared_ptr<Log>> logs_;
};

}  // namespace gangway::vault
