// Tells whether two hosts that have the same path have the same storage there. Both calls block.
#pragma once

#include <optional>
#include <pugixml.hpp>

#include "base/file.h"
#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// An XPath condition on the <host> of a disk or a pool: that server is another on each host.
inline constexpr char kIsOwnHost[] =
    "@socket or starts-with(@name, '127.') or @name='::1' or @name='0.0.0.0' or @name='::' or "
    "starts-with(@name, 'localhost') or @name='ip6-localhost'";

// Returns a word that two hosts have in common only if they reach the same directory, file or block
// device by these paths. Nothing if there is no such path.
std::optional<std::string> storage_identity(const Path& path);
// Whether no other machine can have that identity.
bool is_local_storage(std::string_view identity);
bool is_on_local_storage(const Path& path);  // false if there is no such path

// A file or a block device of this host, by whatever path it is reached. Nothing if there is none.
using FileId = std::pair<dev_t, ino_t>;
std::optional<FileId> file_id(const Path& path);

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
