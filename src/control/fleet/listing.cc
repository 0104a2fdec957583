#include "control/fleet/listing.h"

#include <bit>

#include "base/names.h"
#include "ledger/rules/domains.h"

namespace gangway::control {
namespace {

bool is_well_formed(const proto::GuestDefinition& domain) {
  try {
    ledger::check_domain(domain);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

Records::Listed running_on(const std::string& host, const proto::GuestDefinition& domain) {
  auto guest = std::make_shared<proto::GuestRecord>();
  *guest->mutable_definition() = domain;
  guest->set_owner(host);
  return guest;
}

std::pair<Listing, ListedGuests> read_listing(const proto::LibvirtAnswer& answer) {
  const proto::Inventory& inventory = answer.inventory();
  if (!answer.error().empty()) throw Error(Error::kInvalid, "{}", excerpt(answer.error()));
  if (!answer.has_inventory()) throw Error(Error::kInvalid, "it has sent no list of domains");
  if (inventory.domains_size() + inventory.fences_size() > Listing::kMaxDomains ||
      inventory.ByteSizeLong() > Listing::kMaxBytes) {
    throw Error(Error::kInvalid, "its list has over {} domains, or over {}", Listing::kMaxDomains,
                format_bytes(Listing::kMaxBytes));
  }
  Listing listing{.digest = inventory.digest()};
  ListedGuests guests;
  for (const proto::Inventory::Domain& domain : inventory.domains()) {
    const proto::LibvirtDomain& libvirt = domain.definition().libvirt();
    const bool is_described =
        domain.state() == proto::Inventory::Domain::ACTIVE && is_well_formed(domain.definition());
    listing.domains[libvirt.uuid()] = {
        excerpt(libvirt.name()),         domain.state(), is_described, "", domain.disks().digest(),
        domain.disks().defined_unix_ns()};
    if (is_described) guests[libvirt.uuid()] = running_on(answer.host(), domain.definition());
    if (!is_described && listing.has_process_of(libvirt.uuid()))
      listing.undescribed.push_back(libvirt.uuid());
  }
  for (proto::Inventory::Fence fence : inventory.fences()) {
    if (fence.guest().empty()) fence.set_guest(fence.uuid());
    // A host cannot have a file about a move between two others.
    if (!is_name(fence.guest()) || !is_name(fence.source()) || !is_name(fence.destination()) ||
        (fence.source() != answer.host() && fence.destination() != answer.host())) {
      fence.clear_move();
    }
    fence.set_guest(excerpt(fence.guest()));
    fence.set_uuid(excerpt(fence.uuid()));
    fence.set_doubt(Error(Error::kFailed, "{:.2000}", fence.doubt()).what());
    listing.fences.push_back(std::move(fence));
  }
  for (const auto& [uuid, ms_ago] : inventory.left_ms_ago())
    listing.left_at[uuid] = now() - ms_ago * 1ms;
  for (const proto::Inventory::Pool& pool : inventory.pools()) {
    if (std::has_single_bit(pool.page_bytes()))
      listing.pools.bytes[pool.page_bytes()] =
          static_cast<int64_t>(std::min(pool.bytes(), kGiB * kMiB));
  }
  listing.nova.set_host(excerpt(inventory.nova().host()));
  listing.nova.set_node(excerpt(inventory.nova().node()));
  if (!answer.unsettled().empty()) listing.tidying_up = excerpt(answer.unsettled(0));
  return {std::move(listing), std::move(guests)};
}

}  // namespace gangway::control
