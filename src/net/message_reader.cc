#include "net/message_reader.h"

#include "net/parse.h"
#include "net/tls_stream.h"

namespace gangway::net {
namespace {

constexpr size_t kMaxUnannounced = 4 * kMiB + 64 * kKiB;  // a whole offer's pages fit
// What one peer may have of a thread at a time, besides one large message.
constexpr size_t kBytesInTurn = 64 * kKiB;
constexpr size_t kMessagesInTurn = 64;
constexpr size_t kChunksInTurn = 1024;

}  // namespace

Task<Message> MessageReader::read(std::function<void(size_t)> on_size) {
  while (arrived_.empty()) {
    if (failure_) throw Error(*failure_);
    if (part_ == Part::kPermission && !std::exchange(is_announced_, true)) {
      on_size(held_bytes_ = size());
      stream_.expect(size());
    }
    if (part_ == Part::kSizes) stream_.take_back_if_quiet();
    co_await stream_.read_until([this](TlsSocket& socket) { return advance(socket); });
    if (std::exchange(is_pinged_, false)) writer_.signal(kPong);
  }
  Arrived first = std::move(arrived_.front());
  arrived_.pop_front();
  if (first.unannounced_size) {
    on_size(*first.unannounced_size);
    stream_.expect(*first.unannounced_size);  // more like it may follow
  }
  co_return std::move(first.message);
}

bool MessageReader::advance(TlsSocket& socket) {
  lengths_in_turn_ = 0;
  try {
    for (size_t bytes = 0; bytes < kBytesInTurn && arrived_.size() < kMessagesInTurn;
         bytes += size()) {
      if (!assemble(socket)) {
        return !arrived_.empty() || is_pinged_ || part_ == Part::kPermission ||
               lengths_in_turn_ == kChunksInTurn;
      }
    }
  } catch (const Error& error) {
    failure_ = error;
  }
  return true;
}

bool MessageReader::assemble(TlsSocket& socket) {
  if (part_ == Part::kSizes) {
    if (!fill(socket, bytes_of(sizes_))) return false;
    if (size() > kMaxMessageBytes)
      throw Error(Error::kInvalid, "it sent a message of over {} bytes", kMaxMessageBytes);
    part_ = Part::kPermission;
  }
  if (part_ == Part::kPermission) {
    if (!is_announced_ && (!stream_.has_worker() || size() > kMaxUnannounced)) return false;
    held_bytes_ = size();
    head_ = Buffer(sizes_[0]);
    payload_ = Buffer(sizes_[1]);
    part_ = Part::kHead;
  }
  if (part_ == Part::kHead) {
    if (!fill(socket, head_.span())) return false;
    part_ = Part::kPayload;
  }
  if (!fill(socket, payload_.span())) return false;

  Arrived whole{.message = {.payload = std::exchange(payload_, {})}};
  if (!parse_from_peer(as_text(std::exchange(head_, {}).span()), whole.message.envelope))
    throw Error(Error::kInvalid, "it sent a malformed message");
  if (!std::exchange(is_announced_, false)) whole.unannounced_size = size();
  arrived_.push_back(std::move(whole));
  held_bytes_ = 0;
  part_ = Part::kSizes;
  return true;
}

// It also stops for a ping, and after too many chunks.
bool MessageReader::fill(TlsSocket& socket, MutableBytes part) {
  while (filled_ < part.size()) {
    if (chunk_left_ > 0) {
      const size_t count = socket.read_some(
          part.subspan(filled_, std::min<size_t>(part.size() - filled_, chunk_left_)));
      if (count == 0) return false;
      filled_ += count;
      chunk_left_ -= count;
      continue;
    }
    if (is_pinged_ || lengths_in_turn_ == kChunksInTurn) return false;
    const size_t count = socket.read_some(bytes_of(length_).subspan(length_read_));
    if (count == 0) return false;
    length_read_ = (length_read_ + count) % sizeof length_;
    if (length_read_ > 0) continue;
    ++lengths_in_turn_;
    is_pinged_ = length_ == kPing;
    if (length_ != kPing && length_ != kPong) chunk_left_ = length_;
  }
  filled_ = 0;
  return true;
}

}  // namespace gangway::net
