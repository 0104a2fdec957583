#pragma once

#include <string>

#include "base/units.h"

namespace gangway::libvirt {

// The least that a round of a running domain's local disks would take for their qcow2 tables: see
// disks::Qcow2Map. It blocks, but asks no libvirtd and no network storage. An image that cannot be
// read counts for nothing, since its move will say why.
Duration time_round_of_tables(const std::string& domain_name);

}  // namespace gangway::libvirt
