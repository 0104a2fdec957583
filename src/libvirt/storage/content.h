// Digests of whole files, by which a copy of a base image or medium is compared with its original.
// The dry run, a drain and its moves share them, so each version of a file is read once. Any thread
// may call. Storage that hangs blocks the call.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/file.h"
#include "base/units.h"

namespace gangway::libvirt {

// The digest of the file as it is now, if that is known by the deadline. Otherwise the reading goes
// on in the background, and the caller should ask again. Empty if the last reading has failed;
// another is begun only after a while. A block device may show no change, so its digest is kept for
// a few minutes at most.
std::optional<std::string> poll_digest(const Path& path, Time deadline = {});
int percent_read(const Path& path);  // by that reading; 0 if none is under way

// Only its ctime tells of a file that was overwritten and given its old time of change. But libvirt
// changes that too, as it labels the file for a new QEMU. While the result lives, a new ctime alone
// does not outdate a digest that is current now.
std::shared_ptr<void> expect_labelling(const std::vector<Path>& paths);

}  // namespace gangway::libvirt
