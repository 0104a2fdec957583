#include "transfer/large_pull.h"

#include "vault/frame.h"

namespace gangway::transfer {

const Buffer& room_for_a_frame() {
  thread_local const Buffer room(vault::kMaxPagesInFrame * kPageSize);
  return room;
}

// One frame at a time, so that its pages are still in the core's cache when they are packed.
EncodedPull encode_in_frames(const PageSource& source, std::span<const PageNumber> offered,
                             const IndexList& wanted, page::Effort effort) {
  EncodedPull encoded;
  const Buffer payload(page::room_to_compress(wanted.size() * kPageSize));
  const MutableBytes copies = room_for_a_frame().span();
  const std::vector<PageNumber> numbers = select(offered, wanted);
  size_t used = 0;
  IndexList whole;
  for (size_t first = 0; first < wanted.size(); first += vault::kMaxPagesInFrame) {
    const size_t count = std::min(vault::kMaxPagesInFrame, wanted.size() - first);
    const std::vector<bool> unchanged = source.read_and_check(
        std::span(numbers).subspan(first, count), copies.first(count * kPageSize));
    size_t kept = 0;
    for (size_t k = 0; k < count; ++k) {
      if (!unchanged[k]) continue;
      if (kept != k) page::copy_page(page::page_at(copies, k), page::page_at(copies, kept));
      whole.push_back(wanted[first + k]);
      ++kept;
    }
    if (kept == 0) continue;
    proto::Pulled::Frame& frame = *encoded.reply.body.add_frames();
    frame.set_pages(kept);
    frame.set_bytes(
        page::compress_into(copies.first(kept * kPageSize), effort, payload.span().subspan(used)));
    used += frame.bytes();
  }
  encoded.reply.body.set_whole(write_bitmap(whole));
  encoded.reply.body.set_whole_bytes(used);
  encoded.reply.payload = payload.slice(0, used);
  return encoded;
}

std::vector<net::WithPayload<proto::Pulled>> split_into_frames(
    net::WithPayload<proto::Pulled> reply, size_t pages_offered) {
  const auto require = [](bool holds) {
    if (!holds) throw Error(Error::kInvalid, "the frames of a reply do not match its pages");
  };
  const IndexList whole = read_bitmap(reply.body.whole(), pages_offered);
  const size_t deltas = read_bitmap(reply.body.deltas(), pages_offered).size();
  std::vector<net::WithPayload<proto::Pulled>> frames;
  if (reply.body.frames().empty()) {
    require(whole.size() + deltas <= vault::kMaxPagesInFrame);
    frames.push_back(std::move(reply));
    return frames;
  }
  require(deltas == 0 && !reply.body.has_similar());
  size_t first = 0;
  size_t used = 0;
  for (const proto::Pulled::Frame& frame : reply.body.frames()) {
    require(frame.pages() > 0 &&
            frame.pages() <= std::min(vault::kMaxPagesInFrame, whole.size() - first) &&
            frame.bytes() <= reply.payload.size() - used);
    auto& [body, payload] = frames.emplace_back();
    body.set_whole(write_bitmap({whole.begin() + first, whole.begin() + first + frame.pages()}));
    body.set_whole_bytes(frame.bytes());
    payload = reply.payload.slice(used, frame.bytes());
    first += frame.pages();
    used += frame.bytes();
  }
  require(first == whole.size() && used == reply.payload.size());
  return frames;
}

}  // namespace gangway::transfer
