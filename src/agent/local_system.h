// What this host's operating system shows, whatever libvirt says.
#pragma once

#include "base/file.h"
#include "proto/rack.pb.h"

namespace gangway::agent {

// Sets `qemu`, `qemus` and `going_down`. A QEMU that shares neither our network nor our
// /run/libvirt is another host's, as in a container. It blocks.
void describe_system(proto::LastWork::Running& into, const Path& root);

}  // namespace gangway::agent
