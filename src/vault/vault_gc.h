#pragma once

#include "vault/vault.h"

namespace gangway::vault {

// Frees the space that no image needs. No other code deletes from the vault. It never touches the
// logs of an open gang. Loop only.
class VaultGc {
 public:
  explicit VaultGc(Vault& vault) : vault_(vault) {}

  // Removes the log if none of `images` lies in it, and otherwise keeps only their frames. Its gang
  // must have finished before the images were listed. Throws if the disk refuses.
  Task<> collect(std::shared_ptr<Log> log, std::vector<proto::Image> images);
  // Whether some log has not been through collect(), as when its gang is still open.
  bool has_uncollected_logs() const;

 private:
  using Manifests = std::set<uint64_t>;

  Task<std::optional<std::set<Extent>>> frames_of(const std::vector<proto::Image>& images);

  Vault& vault_;
  // The images that each log was last trimmed for. Empty if one of them could not be read.
  std::map<std::pair<std::string, LogId>, Manifests> collected_;
};

}  // namespace gangway::vault
