// Tells whether two hosts that have the same path have the same storage there. The calls block, and
// throw Error if a look fails. A path where root may not look counts as missing.
#pragma once

#include <optional>
#include <pugixml.hpp>

#include "base/file.h"
#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// An XPath condition on a <disk>: libvirt empties that drive at a destination that lacks its file.
inline constexpr char kIsOptional[] =
    "self::disk[@device='cdrom' or @device='floppy']"
    "[source/@startupPolicy='optional' or source/@startupPolicy='requisite']";

// Returns a word that two hosts have in common if they reach the same directory, file or block
// device by these paths. Nothing if there is no such path. A mirror that is mounted under the same
// name may have that word too: see ImageLinks::check_seen().
std::optional<std::string> storage_identity(const Path& path);
// What all hosts call the block device that has this folder in /sys, if it carries an identifier.
std::optional<std::string> identifier_of_device(const Path& sysfs);
// Whether no other machine can have that identity.
bool is_local_storage(std::string_view identity);
bool is_on_local_storage(const Path& path);  // false if there is no such path
// Whether its file system is of a type that only one host can mount. One that Gangway does not know
// has a local identity, but may well be shared.
bool is_on_own_disk(const Path& path);

// A file or a block device of this host, by whatever path it is reached. Nothing if there is none.
using FileId = std::pair<dev_t, ino_t>;
std::optional<FileId> file_id(const Path& path);

// Makes the next look at the path show what other machines have done to it. An NFS client would
// otherwise answer from its cache for up to a minute, even if the path is opened.
void refresh_names(const Path& path);

// A need names a volume as POOL/VOLUME, and a disk by its <source>.
std::string name_of_volume(pugi::xml_node source);
pugi::xml_node add_volume_source(pugi::xml_node parent, const std::string& name);

// `source` is a disk's, and names a pool and a volume of this host.
Path path_of_volume(virConnectPtr connection, pugi::xml_node source);
// The path of each backing file of the domain's disks, also of one that is a pool's volume.
std::vector<Path> backing_files_of(virConnectPtr connection, pugi::xml_node domain);
// Whether QEMU reaches that volume by itself. `path` is path_of_volume()'s.
bool is_on_network(pugi::xml_node source, const Path& path);
// As storage_identity(). A volume on the network goes by its pool's servers, and by its name.
std::string volume_identity(virConnectPtr connection, pugi::xml_node source);

}  // namespace gangway::libvirt
