#pragma once

#include "control/plan/plan.h"

namespace gangway::control {

// The local files that one dry run gives to its destinations. A host answers each domain's needs
// alone, so only this shows that several do not fit together, or have different files at one path.
// See journal/room-for-local-files.md. Loop only.
class PlannedFiles {
 public:
  explicit PlannedFiles(ClusterView& cluster) : cluster_(cluster) {}

  // Gives the host those domains in turn, if they fit. Returns for each why it does not, which
  // completes "the host ...", or an empty text. One that the host has been given already counts
  // once. Throws Error::kUnknown if the host does not answer.
  Task<std::vector<std::string>> give(std::string host, std::vector<proto::GuestDefinition> domains,
                                      Duration timeout);

 private:
  struct File;
  struct Host {
    struct Claim {
      std::string guest;
      std::string content;  // equal for two files that may be one
    };
    Names uuids;
    std::map<std::string, Claim> claims;  // by path
    std::map<uint64_t, uint64_t> taken;   // by file system
  };

  static std::vector<File> files_of(const proto::GuestDefinition& domain);
  static std::string add(Host& host, const proto::GuestDefinition& domain,
                         const std::vector<File>& files);

  ClusterView& cluster_;
  std::map<std::string, Host> hosts_;
};

// Checks a whole plan in that way, and rules each host out for the guests that do not fit there.
// The others on such a host are bound to it in `request`, so that the next plan keeps that true.
struct FilesCheck {
  std::map<std::string, std::string> left_over;  // by guest: why the plan will not do
  bool has_ruled_out = false;
};
Task<FilesCheck> check_local_files(ClusterView& cluster, HostChecks& checks, const Plan& plan,
                                   PlanRequest& request, Duration timeout);

}  // namespace gangway::control
