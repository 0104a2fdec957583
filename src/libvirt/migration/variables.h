// The file of a domain's firmware variables. They travel in QEMU's device state too, but QEMU
// writes them to the destination's file only when the domain first runs. So the file is taken
// along: a domain may arrive suspended, or its new host may lose power before it has run. The calls
// block. `xml` is the domain's, and `directory` has its instance's notes.
#pragma once

#include "base/file.h"
#include "libvirt/checks/access.h"
#include "libvirt/qemu/stream.h"
#include "proto/domain_move.pb.h"

namespace gangway::libvirt::variables {

std::string read(std::string_view xml);  // at the source; empty if it has none

// At the destination, in this order. The file may be the source's too, so it is written only by the
// last, once the ledger has decided. That does nothing if nothing was received.
void expect(const Path& directory, std::string_view xml, const Allowed& allowed = {});
void receive(const Path& directory, std::string_view content);
void install(const Path& directory);

// Where each host has a file of its own, the destination's is written and synced before the
// handover. copy_of() is for the source, and is empty if its file is shared. write_copy() follows
// expect(), and must precede the loading of the device state, at which QEMU reads an image's tables
// again. It returns whether the file now has that content.
proto::VariablesFile copy_of(std::string_view xml);
bool write_copy(const Path& directory, const proto::VariablesFile& copy);

// One of these RAM blocks is the guest's flash. The call follows write_copy(), and does receive()
// unless a raw file has that content already. It leaves a file alone that both hosts share.
void receive_if_lacking(const Path& directory, const proto::DomainOffer& offer,
                        const SmallBlocks& sent);

}  // namespace gangway::libvirt::variables
