// Makes sure that a moved domain next boots with the files that it would have had at its source.
// This is for the files that no QEMU has open; same_disks.h is for the others. The calls block,
// throw Error, and are for the work of a Connection's call. They define two more needs:
//
//   whole IDENTITY/DIGEST PATH    a file at that path is that very file, or has all its content
//   unopened PATH                 nothing. A drain has both hosts read that file before a move
//
// PATH may be POOL/VOLUME.
#pragma once

#include <map>
#include <set>

#include "libvirt/checks/access.h"
#include "libvirt/storage/belongings.h"
#include "proto/domains.pb.h"

namespace gangway::libvirt {

class NextBoot {
 public:
  // Each is a <domain> of this host. `running` is null if the domain is shut off.
  NextBoot(virConnectPtr connection, pugi::xml_node definition, pugi::xml_node running);

  const std::string& obstacle() const { return obstacle_; }      // what would stay behind
  const std::set<std::string>& needs() const { return needs_; }  // but for `whole`
  const std::set<Path>& copies() const { return copies_; }  // the files of which a copy will do
  // The needs `whole`. It throws if a file takes long to read. That reading goes on.
  std::set<std::string> read_copies() const;

 private:
  std::string obstacle_;
  std::set<std::string> needs_;
  std::set<Path> copies_;
  std::map<std::string, Path> images_;  // of those
};

// For a plan, as Needs::why_unmet(). A file that takes long to read passes.
std::string foresee_whole(virConnectPtr connection, const std::string& need,
                          const Allowed& allowed);
// For an arrival. Throws Error::kNoRoom if this host has a copy with other content.
void check_copies(virConnectPtr connection, const proto::SavedDomain& saved,
                  const Allowed& allowed);

}  // namespace gangway::libvirt
