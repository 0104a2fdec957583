#include "vault/mender.h"

#include <algorithm>

namespace gangway::vault {

Mender::Mender(Vault& vault, rack::Member& member, proto::Image image,
               std::vector<proto::HostRecord> holders)
    : member_(member), image_(std::move(image)), log_(vault.log(image_)) {
  for (const bool near : {true, false}) {
    for (const proto::HostRecord& host : holders) {
      if (host.name() != member.name() && near == (member.find_host(host.name()) != nullptr)) {
        holders_.push_back({host});
      }
    }
  }
}

Mender::~Mender() {
  for (Holder& holder : holders_) {
    if (holder.connection) holder.connection->close("the image has been read");
  }
}

Task<Frame> Mender::read(Extent extent) {
  try {
    co_return co_await log_->read(extent);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): others may have it
  }
  std::optional<Error> unasked;
  for (Holder& holder : holders_) {
    try {
      Frame frame = co_await fetch(holder, extent);
      ++fetched_;
      if (holder.connection->peer().rack != member_.rack()) from_afar_ += frame.pages();
      // Its label tells of a crossing into the image's rack, which another must not count.
      if (image_.rack() != member_.rack()) frame = frame.with_origin(Origin::kRack);
      // A guest can be restored even if this disk takes nothing.
      if (!co_await attempt(log_->room())) {
        log_->put(extent, frame);
      } else {
        unstored_ = true;
      }
      co_return frame;
    } catch (const Error& error) {
      if (error.kind() != Error::kCorrupt && error.kind() != Error::kNotFound) unasked = error;
    }
  }
  if (unasked) throw Error(Error::kUnknown, "reading an image: {}", unasked->what());
  throw Error(Error::kCorrupt,
              "a part of the image is missing or damaged on every host that held it");
}

Task<Frame> Mender::fetch(Holder& holder, Extent extent) {
  {
    const Gate::Pass pass = co_await dialling_.enter();
    if (!std::exchange(holder.dialled, true)) {
      holder.connection =
          co_await member_.network().dial(holder.host.name(), holder.host.address());
    }
  }
  if (!holder.connection) throw Error(Error::kUnknown, "{} cannot be reached", holder.host.name());
  proto::GetFrame request;
  request.set_gang(image_.gang());
  request.set_log(image_.log());
  request.set_extent(extent.bits);
  const auto reply = co_await holder.connection->call_with<proto::Done>(request, {}, 10min);
  if (reply.payload.size() != extent.size()) throw Error(Error::kCorrupt, "that is another frame");
  co_return Frame::check(log_->key(), reply.payload);
}

Task<Image> Mender::open() {
  return Image::open(image_, [this](Extent extent) { return read(extent); });
}

Task<> Mender::make_whole() {
  const Image image = co_await open();
  const std::vector<Extent> frames(image.frames().begin(), image.frames().end());
  co_await for_each_frame(frames.size(), [&](size_t i) -> Task<> { co_await read(frames[i]); });
  co_await log_->sync();
  if (unstored_) throw Error(Error::kNoRoom, "the disk did not take all of an image");
}

}  // namespace gangway::vault
