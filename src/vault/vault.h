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

  // Zero while the disk refuses a write for lack of space, whatever the file system reports.
  uint64_t free_bytes() const;
  const Path& directory() const { return directory_; }
  const DiskActivity& activity() const { return *activity_; }

 private:
  void derive_key(Log& log) const;

  const Path directory_;
  const std::shared_ptr<DiskActivity> activity_ = std::make_shared<DiskActivity>();
  Semaphore unlocking_;
  std::map<std::string, Secrets> secrets_;  // by gang
  std::map<std::pair<std::string, LogId>, std::shared_ptr<Log>> logs_;
};

}  // namespace gangway::vault
