// Undoes what moves have done to this host, for instances that no Domain stands for any more. It
// goes by their notes (notes.h). Any thread may call, and the calls block for a bounded time.
#pragma once

#include "base/file.h"
#include "proto/ledger.pb.h"

namespace gangway::libvirt {

// For an instance whose process has ended, or never came up. It throws Error.
void tidy_ended(const std::string& uri, const proto::LibvirtDomain& domain, const Path& notes);

// For the instances that have no directory in `run_dir`. It leaves those that are held. The notes
// go too, unless the domain has a move file. kAll is for a daemon that starts. It does not throw.
enum class Forgotten { kEnded, kAll };
void tidy_forgotten(const std::string& uri, const Path& run_dir, Forgotten which);

}  // namespace gangway::libvirt
