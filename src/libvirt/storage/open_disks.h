// Finds out which disks a QEMU really has open. A path does not say: it may lead elsewhere on
// another host, or its file may have been replaced. The calls block, throw Error, and are for the
// work of a Connection's call.
#pragma once

#include <map>
#include <pugixml.hpp>

#include "guest/process/process.h"
#include "libvirt/connection/connection.h"
#include "proto/domain_move.pb.h"

namespace gangway::libvirt {

struct OpenDisk {
  proto::OpenDisk facts;
  Path path;              // on this host; empty for a volume on the network
  Path descriptor;        // QEMU's, under /proc
  uint64_t modified = 0;  // its mtime in nanoseconds, if it is a file that is only read
  bool is_data_file = false;
  std::string target;  // of its disk, if the guest writes to this file
};

// Of a <disk> or a <backingStore>. Empty if it has no medium, or names a server.
Path path_of_layer(virConnectPtr connection, pugi::xml_node layer);

// A qcow2 image may keep its data in another file, which older versions of libvirt know nothing of.
// Returns an empty path if it does not.
Path data_file_of(const Path& image);

// The same for all images of a domain that runs here, with whether it writes to them. It reads each
// header once for each run, and leaves out one that cannot be read. A stopped domain has none.
std::map<Path, bool> find_data_files(virConnectPtr connection, pugi::xml_node domain);

// Returns the files of the disks in `domain`, which is the XML that QEMU was started from, with its
// backing chains. It leaves out a disk that the XML itself names by its server. Throws
// Error::kConflict if a path does not lead to a file that QEMU has open.
std::vector<OpenDisk> find_open_disks(virConnectPtr connection, pugi::xml_node domain,
                                      const guest::Process& qemu);
// Throws Error::kConflict if a path has come to lead to the file of another of these disks, as when
// two images have exchanged their names, or if it cannot tell. It reads QEMU's heap, which is too
// slow for a pause.
void check_not_exchanged(const std::vector<OpenDisk>& disks, const guest::Process& qemu);

// An offered XML leaves out the backing files that libvirt has found by itself. This copies them
// from the live XML, so that the destination checks them, and follows no image's header.
std::string with_chains(std::string_view offered_xml, std::string_view live_xml);
// Throws Error::kCorrupt if libvirt would follow the header of one of these disks.
void check_chains_end(virConnectPtr connection, pugi::xml_node domain);

}  // namespace gangway::libvirt
