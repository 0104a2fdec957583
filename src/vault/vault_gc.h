#pragma once

#include "vault/vault.h"

namespace gangway::vault {

// Frees the space that no image needs. No other code deletes from the vault, but for staged pages.
// It never touches the logs of an open gang. Loop only.
class VaultGc {
 public:
  explicit VaultGc(Vault& vault) : vault_(vault) {}

  // Removes the log if none of `images` lies in it, and otherwise keeps only their frames. Its gang
  // must have finished before the images were listed. Throws if the disk refuses.
  Task<> collect(std::shared_ptr<Log> log, std::vector<proto::Image> images);
  // Whether some log has not been through collect() since it last got a frame, as when its gang is
  // still open. It leaves out the gangs that `except` accepts.
  bool has_uncollected_logs(const std::function<bool(const std::string&)>& except = nullptr) const;

 private:
  // The state of a log at its last trimming. Frames may come later, from a writer or a repair that
  // has not heard that the gang is over.
  struct Trimmed {
    std::set<uint64_t> manifests;  // empty if one of its images could not be read
    uint64_t frames_put = 0;
    bool operator==(const Trimmed&) const = default;
  };

  Task<std::optional<std::set<Extent>>> frames_of(const std::vector<proto::Image>& images);

  Vault& vault_;
  std::map<std::pair<std::string, LogId>, Trimmed> collected_;
};

}  // namespace gangway::vault
