// The file of a domain's firmware variables. They travel in QEMU's device state too, but QEMU
// writes them to the destination's file only when the domain first runs. So a domain that is
// suspended takes the file along. The calls block. `xml` is the domain's, and `directory` its
// instance's.
#pragma once

#include "base/file.h"
#include "guest/libvirt/definition/access.h"

namespace gangway::guest::libvirt::variables {

// Why the domain cannot take the file along while it is suspended, or empty.
std::string obstacle(std::string_view xml);
std::string read(std::string_view xml);  // at the source; empty if it has none

// At the destination, in this order. The file may be the source's too, so it is written only by the
// last, once the ledger has decided. That does nothing if nothing was received.
void expect(const Path& directory, std::string_view xml, const Allowed& allowed = {});
void receive(const Path& directory, std::string_view content);
void install(const Path& directory);

}  // namespace gangway::guest::libvirt::variables
