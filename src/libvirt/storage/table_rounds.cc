#include "libvirt/storage/table_rounds.h"

#include <fcntl.h>

#include "base/guarded_file.h"
#include "disks/qcow2_map.h"
#include "libvirt/connection/status.h"
#include "libvirt/storage/mounts.h"

namespace gangway::libvirt {

// The format is taken from libvirt, since a guest can give its raw disk any header. A round reads
// all disks at once, so the slowest counts.
Duration time_round_of_tables(const std::string& domain_name) {
  const pugi::xml_document status = read_status(domain_name);
  const pugi::xpath_node_set images = status.select_nodes(
      "domstatus/domain/devices/disk[not(readonly)][driver/@type='qcow2']/source/@file");
  if (images.empty()) return {};
  const Mounts mounts;
  Duration longest{};
  for (const pugi::xpath_node& image : images) {
    const Path path = image.attribute().value();
    try {
      if (mounts.may_hang(path) || !is_on_own_disk(path)) continue;
      longest = std::max(longest, disks::Qcow2Map::time_round(open_guarded(path, O_RDONLY), path));
    } catch (const Error&) {
      continue;
    }
  }
  return longest;
}

}  // namespace gangway::libvirt
