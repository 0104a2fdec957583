#include "agent/curator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "base/lists.h"
#include "vault/mender.h"

namespace gangway::agent {
namespace {

// Scrubbing never stops while images are young, since that is when they are most likely to be
// needed: the racks that the guests came from are about to be switched off.
constexpr double kScrubBytesPerSecond = 16e6;
constexpr Duration kYoung = 10min;
constexpr Duration kRestWhileYoung = 3s;
constexpr Duration kRestWhenOld = 6h;

std::vector<proto::HostRecord> holders_of(const proto::Image& image, const proto::Duties& duties) {
  // One that is only wanted may have a part that the others have lost.
  std::vector<proto::HostRecord> holders;
  for (const auto* list : {&image.hosts(), &image.wanted()}) {
    for (const proto::HostRecord& host : duties.hosts()) {
      if (has(*list, host.name())) holders.push_back(host);
    }
  }
  return holders;
}

// The same image, with its holders as they are now.
proto::Image latest(const proto::Image& image, const proto::Duties& duties) {
  for (const proto::GuestRecord& guest : duties.guests()) {
    if (guest.image().root() == image.root() && guest.image().log() == image.log()) {
      return guest.image();
    }
  }
  return image;
}

Task<> check(std::shared_ptr<vault::Log> log, vault::Extent extent) { co_await log->read(extent); }

Task<> mend_while_growing(std::shared_ptr<vault::Log> log) {
  const std::vector<vault::Extent> frames = log->shared_with_twins();
  co_await vault::for_each_frame(frames.size(), [&](size_t i) -> Task<> {
    if (!co_await attempt(check(log, frames[i]))) co_return;
    if (const auto error = co_await attempt(log->mend_from_twins(frames[i]))) {
      spdlog::warn("{}", error->what());
    }
  });
  if (!frames.empty()) co_await attempt(log->sync());
}

}  // namespace

Curator::Curator(vault::Vault& vault, rack::Member& member, move::Clerk& clerk)
    : vault_(vault), member_(member), clerk_(clerk) {
  spawn("keeping images", attend_to_duties());
  spawn("scrubbing images", scrub_forever());
}

void Curator::wake(bool distrust) {
  woken_ = true;
  distrust_ |= distrust;
  waking_.notify();
}

Task<> Curator::restore(guest::Copy& copy, proto::Image image) {
  const proto::Duties duties = co_await clerk_.ledger().duties();
  image = latest(image, duties);
  ++restoring_;
  const auto error = co_await attempt(fill(copy, image, duties));
  --restoring_;
  suspect_.insert({image.log(), image.manifest()});  // what was mended on the way is not synced yet
  wake();
  if (!error) co_return;
  // A new holder may have been asked too early, and the old one too late.
  if (error->kind() == Error::kCorrupt &&
      latest(image, co_await clerk_.ledger().duties()).SerializeAsString() !=
          image.SerializeAsString()) {
    throw Error(Error::kUnknown, "its image changed hands while it was being read");
  }
  throw Error(*error);
}

Task<> Curator::fill(guest::Copy& copy, const proto::Image& record, const proto::Duties& duties) {
  vault::Mender mender(vault_, member_, record, holders_of(record, duties));
  const vault::Image image = co_await mender.open();
  if (image.pages() != copy.pages()) throw Error(Error::kCorrupt, "the image is of another size");
  co_await copy.fault_in();
  co_await copy.scan(Priority::kNormal);
  co_await image.read(0, copy.memory());
  co_await blocking().run([&] { copy.process().load_device_state(image.device_state()); });

  std::vector<PageNumber> pages(copy.pages());
  std::iota(pages.begin(), pages.end(), 0);
  const auto is_right = [&]() -> Task<bool> {
    co_await copy.rehash(pages, compute(), Priority::kNormal);
    const page::Digest root =
        co_await copy.table().root(as_bytes(image.device_state()), Priority::kNormal);
    co_return as_text(root.bytes) == record.root();
  };
  if (co_await is_right()) co_return;
  // Loading the device state may have written to memory.
  co_await compute().run([&] { std::ranges::fill(copy.memory(), 0); });
  co_await image.read(0, copy.memory());
  if (!co_await is_right()) throw Error(Error::kCorrupt, "the image does not match its root");
}

// ---- Duties

Task<> Curator::attend_to_duties() {
  for (;;) {
    co_await waking_.until([&] { return woken_; });
    woken_ = false;
    if (const auto error = co_await attempt(attend_once())) {
      spdlog::warn("keeping images: {}", error->what());
      co_await waking_.until([&] { return woken_; }, now() + 2s);
      woken_ = true;
    }
    co_await sleep(100ms);
  }
}

Task<> Curator::attend_once() {
  // Listed first, since a log that is made after the duties are read may be of a newer gang.
  const auto logs = vault_.logs();
  const bool distrust = distrust_;
  const proto::Duties duties = co_await clerk_.ledger().duties();
  if (distrust) distrust_ = false;

  // A commit may land after this host has lost what it synced for it, and has checked its duties.
  std::set<Key> vouched_for;
  for (const proto::Image& image : std::exchange(held_, {}))
    vouched_for.insert({image.log(), image.manifest()});
  const auto is_known = [&](const Key& key) {
    const auto has_manifest = [&](const auto& log) {
      return log->id() == key.first && log->was_put({key.second});
    };
    return vouched_for.contains(key) || std::ranges::any_of(vault_.logs(), has_manifest);
  };
  const auto finished_before = std::exchange(finished_gangs_, {});
  for (const auto& log : logs) {
    if (!finished_before.contains(log->gang())) last_gang_ = now();
    if (!has(duties.open_gangs(), log->gang())) finished_gangs_.insert(log->gang());
  }
  std::set<Key> still_suspect;
  for (const proto::GuestRecord& record : duties.guests()) {
    const proto::Image& image = record.image();
    const Key key{image.log(), image.manifest()};
    const bool held = has(image.hosts(), member_.name());
    if (held) held_.push_back(image);
    if (has(image.wanted(), member_.name()) ||
        (held && (distrust || suspect_.contains(key) || !is_known(key)))) {
      still_suspect.insert(key);
    }
  }
  suspect_ = still_suspect;
  std::erase_if(from_afar_, [&](const auto& entry) { return !suspect_.contains(entry.first); });
  std::optional<Error> failure;
  for (const proto::GuestRecord& record : duties.guests()) {
    if (!still_suspect.contains({record.image().log(), record.image().manifest()})) continue;
    if (auto error = co_await attempt(keep(record, duties))) failure = std::move(error);
  }
  co_await reclaim(logs, duties);
  if (failure) throw Error(*failure);
}

Task<> Curator::keep(const proto::GuestRecord& record, const proto::Duties& duties) {
  const proto::Image& image = record.image();
  const std::string& guest = record.definition().name();
  vault::Mender mender(vault_, member_, image, holders_of(image, duties));
  const auto error = co_await attempt(mender.make_whole());
  const Key key{image.log(), image.manifest()};
  from_afar_[key] += mender.pages_from_afar();
  if (!error) {
    suspect_.erase(key);
    trimmed_for_.erase(image.log());
  }
  if (mender.frames_fetched() > 0) {
    spdlog::info("copied {} frames of an image here: guest={}", mender.frames_fetched(), guest);
  }
  if (!error != has(image.hosts(), member_.name())) {
    proto::ChangeGuest change;
    change.set_guest(guest);
    change.mutable_copy()->set_log(image.log());
    change.mutable_copy()->set_manifest(image.manifest());
    change.mutable_copy()->set_placement(image.placement());
    change.mutable_copy()->set_held(!error);
    change.mutable_copy()->set_boot_id(clerk_.self().boot_id);
    change.mutable_copy()->set_pages_from_afar(from_afar_[key]);
    co_await clerk_.ask(change);
    woken_ |= !error;
  }
  if (error) throw Error(error->kind(), "the image of {}: {}", guest, error->what());
}

Task<> Curator::reclaim(std::vector<std::shared_ptr<vault::Log>> logs,
                        const proto::Duties& duties) {
  for (const auto& log : logs) {
    if (has(duties.open_gangs(), log->gang()) || restoring_ > 0) continue;
    std::map<uint64_t, proto::Image> images;
    std::set<uint64_t> manifests;
    for (const proto::GuestRecord& record : duties.guests()) {
      if (!record.has_image() || record.image().log() != log->id()) continue;
      images[record.image().manifest()] = record.image();
      manifests.insert(record.image().manifest());
    }
    if (images.empty()) {
      trimmed_for_.erase(log->id());
      ++reclaimed_;
      co_await vault_.remove(log);
    } else if (trimmed_for_[log->id()] != manifests) {
      const auto trim = [&]() -> Task<> {
        std::set<vault::Extent> needed;
        for (const auto& [manifest, image] : images) {
          const vault::Image opened =
              co_await vault::Image::open(image, vault::Image::frames_of(log));
          needed.insert(opened.frames().begin(), opened.frames().end());
        }
        ++reclaimed_;
        co_await log->keep_only(std::move(needed));
        trimmed_for_[log->id()] = manifests;
      };
      co_await attempt(trim());  // if an image cannot be read, all of its log is kept
    }
  }
}

// ---- Scrubbing

Task<> Curator::scrub_forever() {
  for (Time scrubbed = now();;) {
    co_await sleep(kRestWhileYoung);
    const auto may_gain_images = [&](auto& log) { return !finished_gangs_.contains(log->gang()); };
    if (std::ranges::any_of(vault_.logs(), may_gain_images)) {
      wake();
      co_await sleep(200ms);
    }
    if (now() > last_gang_ + kYoung && now() < scrubbed + kRestWhenOld) continue;

    if (const auto error = co_await attempt(scrub())) {
      // Damage seldom comes alone, and the other copy may be the next to go.
      spdlog::warn("checking all of the vault at once, since {}", error->what());
      wake(/*distrust=*/true);
      for (const auto& log : vault_.logs()) co_await mend_while_growing(log);
    }
    scrubbed = now();
  }
}

// In random order, so that scattered damage is found early in a pass. Throws at the first.
Task<> Curator::scrub() {
  std::map<std::shared_ptr<vault::Log>, std::set<vault::Extent>> needed;
  for (const auto& log : vault_.logs()) {
    const std::vector<vault::Extent> shared = log->shared_with_twins();
    needed[log].insert(shared.begin(), shared.end());
  }
  for (const proto::Image& image : std::vector(held_)) {
    const auto log = vault_.find(image.gang(), image.log());
    const vault::Image opened = co_await vault::Image::open(image, vault::Image::frames_of(log));
    needed[log].insert(opened.frames().begin(), opened.frames().end());
  }
  std::vector<std::pair<std::shared_ptr<vault::Log>, vault::Extent>> frames;
  for (const auto& [log, extents] : std::exchange(needed, {})) {
    for (const vault::Extent extent : extents) frames.emplace_back(log, extent);
  }
  std::ranges::shuffle(frames, std::mt19937_64(random_id()));

  const uint64_t reclaimed = reclaimed_;
  for (const auto& [log, extent] : frames) {
    const auto error = co_await attempt(check(log, extent));
    if (reclaimed != reclaimed_) break;  // the list may name frames that are rightly gone
    if (error) throw Error(*error);
    co_await sleep(from_seconds(extent.size() / kScrubBytesPerSecond));
  }
}

}  // namespace gangway::agent
