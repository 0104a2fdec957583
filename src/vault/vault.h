#pragma once

#include <map>

#include "vault/log.h"

namespace gangway::vault {

// A host's logs, its own and those that it mirrors: the files GANG.ID.log of one directory. Loop
// only.
class Vault {
 public:
  explicit Vault(Path directory);  // blocks

  // Its file appears with its first frame. Throws Error::kInvalid if no gang can have that id.
  std::shared_ptr<Log> log(const std::string& gang, LogId id);
  std::shared_ptr<Log> find(const std::string& gang, LogId id) const;  // throws Error::kNotFound
  std::vector<std::shared_ptr<Log>> logs() const;
  size_t size() const { return logs_.size(); }
  Task<> remove(std::shared_ptr<Log> log);

  uint64_t free_bytes() const;

  // A log's id is public among its holders. Its key is known to its writer and mirrors alone.
  static LogId id_for(uint64_t key);

 private:
  const Path directory_;
  std::map<std::pair<std::string, LogId>, std::shared_ptr<Log>> logs_;
};

}  // namespace gangway::vault
