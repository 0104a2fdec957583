// Lets a host show that it can itself reach the files on shared storage that its domain names.
// Another host may have storage that it lacks, with other domains' disks, and lends that to nobody.
//
// A host shows that it can write to a directory by making the file .gangway/HOST in it. Where it
// cannot write, it shows that it can read a file by a number that depends on the file. The calls
// block.
#pragma once

#include <string>
#include <vector>

#include "base/file.h"
#include "proto/ledger.pb.h"

namespace gangway::libvirt {

// The host that wrote some XML.
struct Author {
  std::string host;
  std::vector<uint64_t> seen;  // from glance_at()
};

// `real` is a path without links.
bool is_on_shared_storage(const Path& real);

bool show_reach(const Path& real, const std::string& host);  // false if it cannot write beside it
uint64_t glance_at(const Path& real);

bool has_shown_reach(const Author& author, const Path& real, bool writes);

}  // namespace gangway::libvirt
