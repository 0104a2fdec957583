#include "dedup/catalogue.h"

namespace gangway::dedup {

Catalogue::Catalogue(std::shared_ptr<vault::Log> log)
    : log_(std::move(log)), shares_(kShares, Share(0, AsName{&frames_}, AsName{&frames_})) {}

void Catalogue::add(vault::Extent extent, vault::Kind kind, SharedNames names) {
  const uint32_t frame = frames_.size();
  if (frame >= 1 << 24) throw Error(Error::kNoRoom, "a log has too many frames");
  frames_.push_back({extent, kind, names, names->data()});
  for (const page::Name name : *names) prefetch(name);
  for (uint32_t slot = 0; slot < names->size(); ++slot) {
    Share& share = shares_[share_of((*names)[slot])];
    if (const auto [known, is_new] = share.insert({frame, slot}); !is_new) {
      share.erase(known);
      share.insert({frame, slot});
    }
  }
}

std::optional<Catalogue::Entry> Catalogue::find(page::Name name) const {
  const Share& share = shares_[share_of(name)];
  const auto found = share.find(name);
  return found == share.end() ? std::nullopt : std::optional(*found);
}

vault::Location Catalogue::location(Entry entry) const {
  return vault::Location::in(frames_[entry.frame].extent, entry.slot);
}

void Catalogue::list(size_t share, proto::Collected& into) const {
  for (const Entry entry : shares_[share]) into.add_stored(AsName{&frames_}.of(entry));
}

}  // namespace gangway::dedup
