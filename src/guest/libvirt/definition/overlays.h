#pragma once

#include <pugixml.hpp>
#include <set>
#include <vector>

#include "base/file.h"
#include "guest/libvirt/connection.h"
#include "proto/domains.pb.h"

namespace gangway::guest::libvirt {

// The files that this definition writes as disks. It is for the work of a Connection's call.
std::set<Path> written_disks(virConnectPtr connection, pugi::xml_node domain);

// Throws Error::kCorrupt if one of these disks is in the backing chain of a newer image on the same
// file system, as after a snapshot that the store has not heard of. To write to the disk would
// corrupt that image. The search goes outwards from each disk, and has a limit. It blocks.
void refuse_covered_disks(const std::set<Path>& disks, const proto::SavedDomain& saved = {});

// Throws Error::kCorrupt if a backing file was written after the disk above it, and after the
// domain's host last saw it as a backing file. The guest may have gone on there, after a commit
// that the store has not heard of. For the work of a Connection's call.
void refuse_outdated_overlays(virConnectPtr connection, pugi::xml_node domain,
                              const proto::SavedDomain& saved);

// Lists the images that the search is to pass over: the scratch files of the domain's backup, and
// the overlays that it has committed since this daemon first saw it, for as long as nobody writes
// to them. Their headers and times cannot tell them from an overlay in use. `live` is the domain's
// <domain>, and `next` its definition's. It also lists the backing files that are newer than their
// disk, as after a snapshot of an idle one. For the work of a Connection's call.
void note_idle_overlays(virConnectPtr connection, pugi::xml_node live, pugi::xml_node next,
                        proto::SavedDomain& saved);
std::string word_for_scratch_file(const Path& image);                 // as that lists it
std::vector<std::string> words_for_backing_files(const Path& image);  // likewise

// For another host's definition. A commit into such a volume leaves no trace.
void refuse_block_backing_volumes(virConnectPtr connection, pugi::xml_node domain);

}  // namespace gangway::guest::libvirt
