// What a later daemon must know of an instance: its process, and what a move has done to it. These
// files are beside libvirt's own state, so they last as long as that, whatever becomes of run_dir.
#pragma once

#include "base/file.h"

namespace gangway::libvirt {

inline constexpr char kBesideLibvirt[] = "/run/libvirt/gangway";

// The folder of the instance that has this directory in run_dir.
inline Path notes_of(const Path& directory) { return kBesideLibvirt / directory.filename(); }

inline constexpr char kDomainNote[] = "domain";    // a LibvirtDomain with its UUID and its name
inline constexpr char kProcessNote[] = "process";  // for Process::find()

}  // namespace gangway::libvirt
