#include "replication/read_permit.h"

#include "base/lists.h"
#include "ledger/rules/uncommitted.h"
#include "replication/repairing_reader.h"

namespace gangway::replication {
namespace {

bool is_peer(const Vault& vault, const proto::GetFrame& request, const std::string& host) {
  try {
    return vault.find(request.gang(), request.log())->is_peer(host);
  } catch (const Error&) {
    return false;
  }
}

bool is_holder(const proto::Image& image, const std::string& host) {
  return has(image.hosts(), host) || has(image.wanted(), host);
}

}  // namespace

Task<std::shared_ptr<ReadPermit>> ReadPermit::get(Vault& vault, rack::Member& member,
                                                  net::Connection& reader,
                                                  const proto::GetFrame& request) {
  if (is_peer(vault, request, reader.peer().name)) co_return nullptr;
  auto& last = reader.state<std::shared_ptr<ReadPermit>>();
  if (!last || !last->is_for(request.gang(), request.log(), request.manifest()))
    last = std::make_shared<ReadPermit>(vault, member, request);
  const std::shared_ptr<ReadPermit> permit = last;
  if (permit->image_) co_return permit;
  const Semaphore::Permit pass = co_await permit->working_.acquire();
  if (!permit->image_) co_await permit->ask_ledger(reader.peer().name);
  co_return permit;
}

ReadPermit::ReadPermit(Vault& vault, rack::Member& member, const proto::GetFrame& request)
    : vault_(vault), member_(member), first_request_(request), frames_{{request.manifest()}} {}

bool ReadPermit::is_for(const std::string& gang, LogId log, uint64_t manifest) const {
  return gang == first_request_.gang() && log == first_request_.log() &&
         manifest == first_request_.manifest();
}

Task<> ReadPermit::ask_ledger(const std::string& reader) {
  const proto::HostAssignments assignments = co_await member_.ledger().assignments();
  for (const proto::GuestRecord& guest : assignments.guests()) {
    for (const proto::Image* image : ledger::images_of(guest)) {
      if (!is_for(image->gang(), image->log(), image->manifest())) continue;
      const bool is_owner = image == &guest.image() && ledger::is_owner_who_may_read(guest, reader);
      if (!is_owner && !is_holder(*image, reader)) continue;
      for (const proto::HostRecord& host : assignments.hosts()) {
        if (is_holder(*image, host.name())) holders_.push_back(host);
      }
      for (const auto& copy : assignments.off_rack_copies()) {
        if (copy.guest() == guest.definition().name() && copy.host() == reader &&
            copy.drain() == image->off_rack().drain()) {
          off_rack_copy_ = copy;
        }
      }
      image_ = *image;
      is_for_recovery_ = !has(image->hosts(), reader) ||
                         (is_owner && guest.state() == proto::GuestRecord::RESTORING);
      co_return;
    }
  }
  throw Error(Error::kDenied, "the ledger does not name {} for that image", reader);
}

bool ReadPermit::is_counted_as_whole() const {
  return image_ && has(image_->hosts(), member_.name());
}

Task<> ReadPermit::require(Extent extent) {
  if (frames_.contains(extent)) co_return;
  const Semaphore::Permit pass = co_await working_.acquire();
  if (!frames_.contains(extent) && !has_all_frames_) co_await find_frames(extent);
  if (!frames_.contains(extent)) throw Error(Error::kDenied, "that frame is not the image's");
}

// If this host's manifest or maps are damaged, it gets them from another holder, which may be doing
// the same. That cannot go round for ever: no frame is needed to serve the manifest, and only the
// manifest to serve a map.
Task<> ReadPermit::find_frames(Extent wanted) {
  RepairingReader repairing_reader(vault_, member_, *image_, holders_);
  const auto read = [&](Extent extent) { return repairing_reader.read(extent); };
  const proto::Manifest manifest = co_await Image::read_manifest(*image_, read);
  for (const uint64_t map : manifest.maps()) frames_.insert({map});
  if (frames_.contains(wanted)) co_return;
  frames_ = (co_await repairing_reader.open()).frames();
  has_all_frames_ = true;
}

}  // namespace gangway::replication
