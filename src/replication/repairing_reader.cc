#include "replication/repairing_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/lists.h"
#include "ledger/rules/proofs.h"
#include "ledger/rules/uncommitted.h"
#include "rack/pacer.h"

namespace gangway::replication {
namespace {

Task<> check_root(const proto::Image& record, Image::FrameSource source) {
  const Image image = co_await Image::open(record, std::move(source));
  if (!co_await image.has_root(record.root())) {
    throw Error(Error::kCorrupt, "the image does not match its root");
  }
}

Task<> for_each_frame_of(const Image& image, std::function<Task<>(Extent)> visit) {
  const std::vector<Extent> frames(image.frames().begin(), image.frames().end());
  co_await for_each_index(frames.size(), vault::kFramesAtOnce,
                          [&](size_t i) { return visit(frames[i]); });
}

bool have_same_contents(const Frame& one, const Frame& other) {
  const Frame::Contents a = one.unpack();
  const Frame::Contents b = other.unpack();
  return a.kind == b.kind && a.pages == b.pages &&
         as_text(a.plain.span()) == as_text(b.plain.span());
}

// Tells whether the holder answered that it has nothing right to give.
bool is_final(const Error& error) {
  return error.kind() == Error::kCorrupt || error.kind() == Error::kNotFound;
}

}  // namespace

RepairingReader::RepairingReader(Vault& vault, rack::Member& member, proto::Image image,
                                 std::vector<proto::HostRecord> holders)
    : member_(member), disk_(vault.disk()), image_(std::move(image)), log_(vault.log(image_)) {
  for (const bool near : {true, false}) {
    for (const proto::HostRecord& host : holders) {
      if (host.name() != member.name() && near == (member.find_host(host.name()) != nullptr)) {
        holders_.push_back({host});
      }
    }
  }
}

RepairingReader::~RepairingReader() {
  for (Holder& holder : holders_) {
    if (holder.connection) holder.connection->close("the image has been read");
  }
}

Task<> RepairingReader::on_disk(Task<> work) {
  return fetched_ > 0 ? disk_.for_recovery(std::move(work)) : std::move(work);
}

Task<Frame> RepairingReader::read_here(Extent extent) {
  const Frame frame = co_await log_->read(extent);
  on_read();
  co_return frame;
}

Task<Frame> RepairingReader::read(Extent extent) {
  check_wanted();
  std::optional<Error> unreadable;
  try {
    co_return co_await read_here(extent);
  } catch (const Error& error) {
    if (!is_final(error)) unreadable = error;  // this disk may be able to read it later
  }
  std::optional<Error> unasked;
  for (Holder& holder : holders_) {
    try {
      const Frame frame = co_await rebuild_or_fetch(holder, extent);
      ++fetched_;
      on_read();
      // A guest can be restored even if this disk takes nothing.
      if (co_await try_await(on_disk(store(extent, relabelled(frame))))) unstored_ = true;
      co_return frame;
    } catch (const Error& error) {
      if (!is_final(error)) unasked = error;
      // A holder that never answers must not cost a timeout for each frame.
      if (error.kind() == Error::kUnknown && holder.connection)
        holder.connection->close(error.what());
    }
  }
  if (unasked) throw Error(Error::kUnknown, "reading an image: {}", unasked->what());
  if (unreadable) {
    needs_this_disk_ = true;
    throw Error(Error::kUnknown, "reading an image: {}", unreadable->what());
  }
  is_lost_ = true;
  throw Error(Error::kCorrupt,
              "a part of the image is missing or damaged on every host that held it");
}

// A label records a transfer into the image's own rack, which another rack must not count.
Frame RepairingReader::relabelled(const Frame& frame) const {
  return image_.rack() == member_.rack() ? frame : frame.with_origin(Origin::kRack);
}

Task<> RepairingReader::store(Extent extent, Frame frame) {
  co_await log_->wait_for_capacity();
  if (extent.end() > vault::kMaxLogBytes ||
      !co_await log_->put_if_vacant(extent, std::move(frame))) {
    throw Error(Error::kCorrupt, "an image names a frame that lies across another");
  }
  log_->mark_as_recovery();
}

Task<> RepairingReader::dial(Holder& holder) {
  const Semaphore::Permit permit = co_await dialling_.acquire();
  if (!std::exchange(holder.dialled, true))
    holder.connection = co_await rack::Pacer::dial(member_, holder.host.rack(), holder.host.name(),
                                                   holder.host.address());
  if (!holder.connection) throw Error(Error::kUnknown, "{} cannot be reached", holder.host.name());
}

proto::GetFrame RepairingReader::request_for(Extent extent) const {
  proto::GetFrame request;
  request.set_gang(image_.gang());
  request.set_log(image_.log());
  request.set_manifest(image_.manifest());
  request.set_extent(extent.bits);
  return request;
}

Task<Frame> RepairingReader::rebuild_or_fetch(Holder& holder, Extent extent) {
  co_await dial(holder);
  if (rebuild && holder.connection->peer().rack != member_.rack()) {
    if (auto frame = co_await rebuild(holder.connection, request_for(extent))) co_return *frame;
  }
  co_return co_await fetch(holder, extent);
}

Task<Frame> RepairingReader::fetch(Holder& holder, Extent extent) {
  co_await dial(holder);
  const proto::GetFrame request = request_for(extent);
  const auto reply = co_await holder.connection->call_with<proto::Done>(request, {}, 10min);
  if (reply.payload.size() != extent.size()) throw Error(Error::kCorrupt, "that is another frame");
  const Frame frame = Frame::check(log_->key(), reply.payload);
  if (holder.connection->peer().rack == member_.rack()) {
    disk_.note_recovery();
  } else {
    from_other_rack_ += frame.pages();
  }
  co_return frame;
}

Task<Image> RepairingReader::open() {
  return Image::open(image_, [this](Extent extent) { return read(extent); });
}

Task<> RepairingReader::repair() {
  const auto error = co_await try_await(copy_and_check());
  if (!error) co_return;
  if (error->kind() != Error::kCorrupt || is_lost_) throw Error(*error);
  spdlog::warn("{}; comparing it with each holder's replica", error->what());
  co_await replace_wrong_frames();
}

Task<> RepairingReader::copy_and_check() {
  const uint64_t losses = disk_.losses;
  const auto check_stored = [&] {
    if (unstored_) throw Error(Error::kNoRoom, "the disk did not take all of an image");
  };
  const Image image = co_await open();
  co_await for_each_frame_of(image, [&](Extent frame) -> Task<> {
    co_await read(frame);
    // Only the log's writer must find out whether the image is lost. For any other host, the rest
    // would be fetched for nothing at each try.
    if (!ledger::is_log_of(image_.log(), image_.gang(), member_.name())) check_stored();
  });
  const auto unsynced = co_await try_await(on_disk(log_->sync(image.frames())));
  if (disk_.losses != losses) throw Error(Error::kUnknown, "the disk lost frames meanwhile");
  // What an earlier reader has fetched can be read even if the disk never took it.
  is_all_here_ = fetched_ == 0 && !log_->has_unsynced(image.frames());
  if (unsynced) throw Error(*unsynced);
  check_stored();
  // Any holder can give a wrong frame the right checksums. An earlier try may have stored one.
  if (fetched_ > 0 || !has(image_.hosts(), member_.name())) {
    co_await on_disk(check_root(image_, [this](Extent extent) { return read_here(extent); }));
  }
}

Task<> RepairingReader::replace_wrong_frames() {
  std::optional<Error> unasked;
  for (Holder& holder : holders_) {
    const auto error = co_await try_await(adopt_copy_of(holder));
    if (!error) co_return;
    spdlog::warn("the replica of an image on {} is of no use: {}", holder.host.name(),
                 error->what());
    if (!is_final(*error)) unasked = error;
  }
  if (unasked) throw Error(Error::kUnknown, "reading an image: {}", unasked->what());
  throw Error(Error::kCorrupt, "no host has a replica of the image that matches its root");
}

// Nothing is written until the holder's frames have been proved right, both for this image and for
// every other that shares them. They may not fit in memory, so each is fetched again at each step.
Task<> RepairingReader::adopt_copy_of(Holder& holder) {
  const auto differing = co_await compare_with(holder);
  const auto adopted = [&](Extent extent) -> Task<Frame> {
    const auto digest = differing.find(extent);
    if (digest == differing.end()) co_return co_await log_->read(extent);
    const Frame frame = co_await fetch(holder, extent);
    if (page::sha256(frame.bytes().span()) == digest->second) co_return frame;
    throw Error(Error::kCorrupt, "it gave two different frames for one place");
  };
  co_await check_root(image_, adopted);
  const proto::HostAssignments assignments =
      ledger::one_record_per_image(co_await member_.ledger().assignments());
  for (const proto::GuestRecord& guest : assignments.guests()) {
    const proto::Image& other = guest.image();
    if (other.gang() == image_.gang() && other.log() == image_.log() &&
        other.manifest() != image_.manifest() && has(other.hosts(), member_.name())) {
      co_await check_root(other, adopted);
    }
  }
  for (const auto& [extent, digest] : differing) {
    const Frame frame = relabelled(co_await adopted(extent));
    co_await store(extent, frame);  // throws if it would spoil a neighbouring frame
    log_->put(extent, frame);
    ++fetched_;
  }
  co_await log_->sync();
}

Task<std::map<Extent, page::Digest>> RepairingReader::compare_with(Holder& holder) {
  std::map<Extent, page::Digest> differing;
  const auto compare = [&](Extent extent) -> Task<> {
    const Frame theirs = co_await fetch(holder, extent);
    try {
      const Frame ours = co_await log_->read(extent);
      if (co_await compute().run([&] { return have_same_contents(ours, theirs); })) co_return;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a missing frame differs too
    }
    differing[extent] = page::sha256(theirs.bytes().span());
  };
  const auto from_holder = [&](Extent extent) { return fetch(holder, extent); };
  co_await for_each_frame_of(co_await Image::open(image_, from_holder), compare);
  co_return differing;
}

}  // namespace gangway::replication
