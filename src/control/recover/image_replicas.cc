#include "control/recover/image_replicas.h"

namespace gangway::control {
namespace {

// How long to wait after a leader has lost a host. A daemon that is only restarting is back by
// then.
constexpr Duration kGrace = 1s;
// A host that has only just come back may not have checked its disk yet.
constexpr Duration kStableAfter = 3s;
constexpr Duration kLookAgain = 500ms;
constexpr Duration kRemindInterval = 2s;
constexpr Duration kReclaimEvery = 1s;
constexpr Duration kCapPollInterval = 100ms;
constexpr Duration kDialInterval = 1s;
// A copy inside a rack is overdue after this long, and the time for the guest's memory at a rate
// far below that of any disk or link.
constexpr Duration kCopyOverdue = 10s;
constexpr double kSlowestCopyBytesPerSecond = 20e6;
constexpr int kMaxStandIns = 2;  // for one image, since the trouble may be its holder's

// Whether no host has a whole replica of an uncommitted image yet. Each that is wanted may have
// frames that no other has.
bool is_unsaved(const proto::GuestRecord& guest) {
  return guest.has_uncommitted() && guest.image().hosts().empty();
}

// The guest as it was before its uncommitted move, if it could still be restored from the image
// that it had then. Such a move can last for any time, and that image needs its replicas until it
// ends.
std::optional<proto::GuestRecord> before_move(const proto::GuestRecord& guest) {
  if (!guest.uncommitted().previous_image().restorable()) return {};
  proto::GuestRecord before = guest;
  before.set_owner(guest.uncommitted().move().source());
  *before.mutable_image() = guest.uncommitted().previous_image();
  before.clear_uncommitted();
  return before;
}

}  // namespace

void ImageReplicas::step(const Changes& changes, const std::vector<const std::string*>& affected) {
  const auto consider = [&](const std::string& name) {
    const auto* guest = cluster_.ledger.guests.find(name);
    if (guest == nullptr) return;
    const auto before = before_move(*guest);
    if (!is_healthy(*guest) || (before && !is_healthy(*before))) queue_.add(name);
  };
  for (const std::string* name : affected) consider(*name);
  if (changes.drains) {
    for (const auto& [name, guest] : cluster_.ledger.guests.readable()) {
      if (is_useless(guest.record)) queue_.add(name);
    }
    for (const auto& id : cluster_.records.open_drains()) {
      for (const auto& host : cluster_.records.hosts_in(*cluster_.ledger.drains.find(id))) {
        for (const auto& name : cluster_.ledger.guests_of(host)) consider(name);
      }
    }
  }
  if (changes.places) {
    for (const auto& [name, copies] : copying_) queue_.add(name);
  }
  queue_.step();

  released_.insert(changes.released.begin(), changes.released.end());
  if (released_.empty() || now() < next_reclaim_) return;
  next_reclaim_ = now() + kReclaimEvery;
  for (const auto& host : std::exchange(released_, {})) cluster_.racks.request_reconcile(host);
}

// Checks a leader's report that a host is unreachable, by dialling that host. Otherwise a hostile
// leader could report an image's holder as unreachable, in order to get the new replica. It goes by
// the last try and does not wait, but starts another if one is due.
bool ImageReplicas::is_silent(const std::string& host) const {
  const proto::HostRecord* record = cluster_.ledger.hosts.find(host);
  if (record == nullptr) return true;
  Dialling& known = dialling_[host];
  if (known.task.is_due() && now() >= known.last_start + kDialInterval) {
    known.last_start = now();
    const auto dial = [this, &known, host, address = record->address()]() -> Task<> {
      net::ConnectionPtr answered;
      co_await try_await(cluster_.network.dial(host, address), answered);
      if (answered) answered->close("it has answered");
      known.silent_at = answered ? std::nullopt : std::optional(known.last_start);
    };
    cluster_.term.start("dialling " + host, known.task.run(0s, dial));
  }
  return known.silent_at && *known.silent_at >= cluster_.racks.health(host).since;
}

// The image of a guest that is itself about to be moved will be replaced, and need not be copied.
// An uncommitted image stays with its replicas until its move has committed.
bool ImageReplicas::is_leaving(const proto::GuestRecord& guest, const std::string& replica) const {
  const proto::Image& image = guest.image();
  if (guest.has_uncommitted() && (has(image.hosts(), replica) || has(image.wanted(), replica))) {
    return false;
  }
  const auto* drain = cluster_.records.drain_of(replica);
  return drain != nullptr && !cluster_.records.covers(*drain, guest.owner());
}

// Whether a cordon keeps a new replica from the host.
bool ImageReplicas::is_closed_to(const proto::GuestRecord& guest, const std::string& host) const {
  const Records& records = cluster_.records;
  return records.cordoned(host) &&
         (records.rack_of(guest.owner()) != records.rack_of(host) ||
          !records.cordoned(guest.owner()) || records.may_be_switched_off(host));
}

// A cordon also ends an earlier order, unless the host may have frames that no other can give.
bool ImageReplicas::is_withdrawn(const proto::GuestRecord& guest, const std::string& wanted) const {
  const proto::Image& image = guest.image();
  return is_closed_to(guest, wanted) && !guest.has_uncommitted() &&
         !has(image.repairing(), wanted) &&
         std::ranges::any_of(image.hosts(), [&](auto& host) { return is_sound(host); });
}

bool ImageReplicas::can_keep(const proto::GuestRecord& guest, const std::string& host) const {
  const RackLinks::Health& health = cluster_.racks.health(host);
  const bool lost = health.presence == RackLinks::Health::kUnreachable && is_silent(host) &&
                    now() >= health.since + kGrace;
  return !lost && !is_leaving(guest, host) && !cluster_.has_failed_disk(host);
}

bool ImageReplicas::is_sound(const std::string& host) const {
  return cluster_.racks.live(host) && !cluster_.has_failed_disk(host);
}

// Once a guest has been restored in another rack and all its replicas have followed it, they stay.
const std::string& ImageReplicas::home_of(const proto::GuestRecord& guest) const {
  const std::string& rack = cluster_.records.rack_of(guest.owner());
  const auto is_there = [&](const auto& host) { return cluster_.records.rack_of(host) == rack; };
  return std::ranges::all_of(guest.image().hosts(), is_there) ? rack : guest.image().rack();
}

bool ImageReplicas::is_off_rack(const proto::GuestRecord& guest, const std::string& host) const {
  return cluster_.records.rack_of(host) != home_of(guest);
}

bool ImageReplicas::has_off_rack_replica(const proto::GuestRecord& guest) const {
  return std::ranges::any_of(guest.image().hosts(),
                             [&](const std::string& host) { return is_off_rack(guest, host); });
}

bool ImageReplicas::is_stable(const std::string& host) const {
  return now() >= cluster_.racks.health(host).since + kStableAfter;
}

// A commit needs as many as its drain began with, whatever the setting is now. And no replica
// is one too many while a control host's settings are unknown.
size_t ImageReplicas::copies_for(const proto::GuestRecord& guest) const {
  const size_t copies = std::max(cluster_.settings.copies, guest.uncommitted().copies());
  if (cluster_.settings.unknown.empty()) return copies;
  const auto stays = [&](const std::string& host) {
    return is_sound(host) && !is_leaving(guest, host);
  };
  return std::max<size_t>(copies, std::ranges::count_if(guest.image().hosts(), stays));
}

// Its guest is being deleted, or has run with a writable disk. So it holds the tenant's secrets for
// no purpose. A deletion waits for the guest's host, which may be away for long.
bool ImageReplicas::is_useless(const proto::GuestRecord& guest) const {
  if (guest.has_image() && guest.state() == proto::GuestRecord::DELETING) return true;
  if (!guest.has_image() || guest.image().restorable() || guest.has_uncommitted()) return false;
  const proto::DrainRecord* drain = cluster_.ledger.drains.find(guest.image().gang());
  return drain == nullptr || drain->state() == proto::DrainRecord::FINISHED;
}

bool ImageReplicas::is_healthy(const proto::GuestRecord& guest) const {
  if (!guest.has_image()) return true;
  if (!guest.uncommitted().replicas().empty()) return true;  // its destination is syncing it
  if (is_useless(guest)) return false;
  const proto::Image& image = guest.image();
  return image.wanted().empty() && std::cmp_equal(image.hosts_size(), copies_for(guest)) &&
         !has_off_rack_replica(guest) &&
         std::ranges::none_of(image.hosts(), [&](const std::string& host) {
           return cluster_.racks.unreachable(host) || cluster_.has_failed_disk(host) ||
                  is_leaving(guest, host);
         });
}

std::optional<Duration> ImageReplicas::reconcile(const std::string& name) {
  const auto* guest = cluster_.ledger.guests.find(name);
  if (guest == nullptr) {
    copying_.erase(name);
    return {};
  }
  Next next = next_for(*guest);
  if (const auto before = before_move(*guest); before && next.effect.empty()) {
    Next earlier = next_for(*before);
    if (earlier.effect.guest) {
      const proto::Image placed = earlier.effect.guest->image();
      earlier.effect.guest = *guest;
      *earlier.effect.guest->mutable_uncommitted()->mutable_previous_image() = placed;
    }
    if (earlier.effect.guest || !next.again) next = std::move(earlier);
  }
  if (next.effect.empty() && !next.again) copying_.erase(name);
  if (next.effect.empty()) return next.again;
  queue_.write(name, std::move(next.effect), next.event);
  return {};
}

ImageReplicas::Next ImageReplicas::next_for(const proto::GuestRecord& guest) {
  if (is_healthy(guest)) return {};
  if (is_useless(guest)) return {ledger::prune_image(guest, unix_ms()), {}, kLookAgain};
  const proto::Image& image = guest.image();
  if (!is_unsaved(guest) &&
      std::ranges::none_of(image.hosts(), [&](auto& host) { return cluster_.racks.live(host); })) {
    return {.again = kRemindInterval};  // there is nothing to copy from
  }
  auto replicas = choose_replicas(guest);
  add_stand_in(guest, replicas);
  if (!is_under_cap(guest, replicas)) return {.again = kCapPollInterval};
  Names before(image.hosts().begin(), image.hosts().end());
  before.insert(image.wanted().begin(), image.wanted().end());
  if (before != Names(replicas.begin(), replicas.end())) {
    ledger::Effect effect = ledger::place_image(guest, replicas);
    const std::optional<Event> straying = report_off_rack(guest, replicas);
    if (effect.guest && straying && straying->drain != image.off_rack().drain()) {
      proto::Image::OffRack& off_rack = *effect.guest->mutable_image()->mutable_off_rack();
      off_rack.set_drain(straying->drain);
      off_rack.set_pages(0);
    }
    return {std::move(effect), straying, kLookAgain};
  }
  for (const auto& host : image.wanted()) {
    cluster_.racks.request_reconcile(host, guest.definition().name());
  }
  const bool is_copying = !image.wanted().empty() || has_off_rack_replica(guest);
  return {.again = is_copying ? kRemindInterval : kLookAgain};
}

// No replica is forgotten until enough others are whole and within reach.
std::vector<std::string> ImageReplicas::choose_replicas(const proto::GuestRecord& guest) const {
  const proto::Image& image = guest.image();
  const size_t copies = copies_for(guest);
  std::vector<std::string> replicas;
  for (const auto& host : image.hosts()) {
    if (is_sound(host) && !is_leaving(guest, host)) replicas.push_back(host);
  }
  if (replicas.size() >= copies) {
    std::ranges::stable_sort(replicas, {}, [&](auto& host) {
      return std::pair(is_off_rack(guest, host) || !is_stable(host),
                       cluster_.racks.health(host).since);
    });
    replicas.resize(copies);
    bring_home(guest, replicas);
    return replicas;
  }
  replicas.assign(image.hosts().begin(), image.hosts().end());
  size_t good = std::ranges::count_if(replicas, [&](auto& host) { return can_keep(guest, host); });
  for (const auto& host : image.wanted()) {
    if (is_withdrawn(guest, host)) continue;
    const bool is_good = can_keep(guest, host) && cluster_.has_disk_for(guest.definition(), host);
    // Even one that is of no use now may have been a holder, and may be able to read again later.
    if (!is_leaving(guest, host) || is_unsaved(guest)) replicas.push_back(host);
    good += is_good;
  }
  // Only the destination of an uncommitted move is sure to have had every frame.
  if (guest.has_uncommitted() && !has(replicas, guest.owner())) replicas.push_back(guest.owner());
  for (; good < copies; ++good) {
    std::string another = choose_another(guest, replicas);
    if (another.empty()) break;
    replicas.push_back(std::move(another));
  }
  return replicas;
}

// Asks one more host if a copy is overdue. Its host may be live and have a sound disk, and yet be
// starved or unable to reach the holder. Whichever finishes first keeps the replica. A copy across
// the core is never doubled, since the cap may be what slows it.
void ImageReplicas::add_stand_in(const proto::GuestRecord& guest,
                                 std::vector<std::string>& replicas) {
  const proto::Image& image = guest.image();
  Copying& copying = copying_[guest.definition().name()][image.log()];
  const Names wanted(image.wanted().begin(), image.wanted().end());
  if (wanted.empty()) copying.stand_ins = 0;
  if (std::exchange(copying.hosts, wanted) != wanted) copying.since = now();
  const Duration limit =
      kCopyOverdue + from_seconds(guest.definition().memory_bytes() / kSlowestCopyBytesPerSecond);
  const auto is_awaited = [&](const auto& host) { return has(replicas, host); };
  const auto is_near = [&](const auto& host) {
    return is_sound(host) && !is_off_rack(guest, host);
  };
  if (now() < copying.since + limit || copying.stand_ins == kMaxStandIns ||
      std::ranges::none_of(wanted, is_awaited) || std::ranges::none_of(image.hosts(), is_near)) {
    return;
  }
  std::string host = choose_in(home_of(guest), guest, replicas);
  if (host.empty()) return;
  replicas.push_back(std::move(host));
  ++copying.stand_ins;
}

// Adds a host in the home rack for one off-rack replica. That replica is dropped when the new host
// has the image.
void ImageReplicas::bring_home(const proto::GuestRecord& guest,
                               std::vector<std::string>& replicas) const {
  if (std::ranges::none_of(replicas, [&](auto& host) { return is_off_rack(guest, host); })) return;
  const auto& wanted = guest.image().wanted();
  const auto under_way = std::ranges::find_if(wanted, [&](const std::string& host) {
    return !is_off_rack(guest, host) && can_keep(guest, host) && !is_withdrawn(guest, host) &&
           cluster_.has_disk_for(guest.definition(), host);
  });
  std::string host =
      under_way != wanted.end() ? *under_way : choose_in(home_of(guest), guest, replicas);
  if (!host.empty() && is_stable(host)) replicas.push_back(std::move(host));
}

// Chooses a host in the home rack, or else in a rack that has a replica already. The image goes to
// a new rack only to leave a host that is being drained. The racks that this drain names for its
// guests come last, since they may get the same pages with those.
std::string ImageReplicas::choose_another(const proto::GuestRecord& guest,
                                          const std::vector<std::string>& replicas) const {
  const Records& records = cluster_.records;
  std::vector<std::string> racks{home_of(guest)};
  const proto::DrainRecord* drain = nullptr;
  for (const auto& holder : guest.image().hosts()) {
    if (is_leaving(guest, holder)) drain = records.drain_of(holder);
    if (cluster_.racks.live(holder)) racks.push_back(records.rack_of(holder));
  }
  if (drain != nullptr) {
    racks.push_back(records.rack_of(guest.owner()));
    for (const auto& [rack, hosts] : records.racks())
      if (!has(drain->to(), rack)) racks.push_back(rack);
    racks.insert(racks.end(), drain->to().begin(), drain->to().end());
  }
  for (const std::string& rack : racks) {
    if (auto host = choose_in(rack, guest, replicas); !host.empty()) return host;
  }
  return "";
}

// The owner, or else the next host by name after a holder, so that images which share pages stay
// together.
std::string ImageReplicas::choose_in(const std::string& rack, const proto::GuestRecord& guest,
                                     const std::vector<std::string>& replicas) const {
  const Records& records = cluster_.records;
  const bool owner_is_there = records.rack_of(guest.owner()) == rack;
  const auto suits = [&](const std::string& host) {
    return cluster_.racks.live(host) && !has(replicas, host) &&
           cluster_.has_disk_for(guest.definition(), host) && !is_leaving(guest, host) &&
           !is_closed_to(guest, host);
  };
  if (owner_is_there && suits(guest.owner())) return guest.owner();
  const Names& hosts = records.hosts_in(rack);
  const auto& holders = guest.image().hosts();
  const auto holder = std::ranges::find_if(holders, [&](const std::string& host) {
    return hosts.contains(host) && cluster_.racks.live(host);
  });
  auto found = std::find_if(hosts.upper_bound(holder != holders.end() ? *holder : guest.owner()),
                            hosts.end(), suits);
  if (found == hosts.end()) found = std::ranges::find_if(hosts, suits);
  return found == hosts.end() ? "" : *found;
}

std::optional<Event> ImageReplicas::report_off_rack(
    const proto::GuestRecord& guest, const std::vector<std::string>& replicas) const {
  const proto::Image& image = guest.image();
  std::vector<std::string> strays;
  std::ranges::copy_if(replicas, std::back_inserter(strays), [&](const std::string& host) {
    return is_off_rack(guest, host) && !has(image.hosts(), host) && !has(image.wanted(), host);
  });
  if (strays.empty()) return {};
  Event event{.kind = std::string(kOffRack),
              .subject = guest.definition().name(),
              .text = fmt::format("a replica of its image goes to {}, until {} has a host for it",
                                  fmt::join(strays, ", and another goes to "), home_of(guest))};
  for (const std::string& holder : image.hosts()) {
    if (is_leaving(guest, holder)) event.drain = cluster_.records.drain_of(holder)->gang().id();
  }
  return event;
}

Names ImageReplicas::racks_lacking_replicas() const {
  Names racks;
  for (const std::string& name : queue_.pending()) {
    const auto* guest = cluster_.ledger.guests.find(name);
    if (guest != nullptr && !guest->has_uncommitted() && !is_useless(*guest) && !is_healthy(*guest))
      racks.insert(home_of(*guest));
  }
  return racks;
}

api::ImageHealth ImageReplicas::health() const {
  api::ImageHealth health;
  health.set_images(cluster_.records.images());
  for (const std::string& name : queue_.pending()) {
    const auto* guest = cluster_.ledger.guests.find(name);
    const auto before = guest != nullptr ? before_move(*guest) : std::nullopt;
    if (before) guest = &*before;
    if (guest == nullptr || !guest->has_image() || guest->has_uncommitted()) continue;
    const auto& hosts = guest->image().hosts();
    const size_t live =
        std::ranges::count_if(hosts, [&](auto& host) { return cluster_.racks.live(host); });
    const size_t sound = std::ranges::count_if(hosts, [&](auto& host) { return is_sound(host); });
    if (sound < cluster_.settings.copies)
      health.set_under_replicated(health.under_replicated() + 1);
    if (has_off_rack_replica(*guest)) health.set_off_rack(health.off_rack() + 1);
    if (live == 0) health.set_unreachable(health.unreachable() + 1);
  }
  return health;
}

}  // namespace gangway::control
