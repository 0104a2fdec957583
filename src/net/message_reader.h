#pragma once

#include <atomic>

#include "net/message_writer.h"

namespace gangway::net {

class TlsSocket;

// Reads the messages of one stream, and has the stream's writer answer its pings. If the stream has
// a worker, that assembles the messages, and the loop sees only whole ones. Loop only.
class MessageReader {
 public:
  MessageReader(TlsStream& stream, MessageWriter& writer) : stream_(stream), writer_(writer) {}

  // Calls `on_size` once for each message. That is before it is allocated, unless a worker reads it
  // and it has only a few megabytes. Throws Error::kInvalid, or as TlsStream does.
  Task<Message> read(std::function<void(size_t)> on_size);
  size_t held_bytes() const { return held_bytes_; }  // of the message that is arriving

 private:
  enum class Part { kSizes, kPermission, kHead, kPayload };
  struct Arrived {
    Message message;
    std::optional<size_t> unannounced_size;
  };

  // On the socket's thread, while the loop waits. Each returns false if it needs more bytes.
  bool advance(TlsSocket& socket);
  bool assemble(TlsSocket& socket);
  bool fill(TlsSocket& socket, MutableBytes part);
  size_t size() const { return size_t{sizes_[0]} + sizes_[1]; }

  TlsStream& stream_;
  MessageWriter& writer_;
  std::atomic<size_t> held_bytes_ = 0;

  uint32_t length_ = 0;  // of the next chunk
  size_t length_read_ = 0;
  uint32_t chunk_left_ = 0;
  size_t lengths_in_turn_ = 0;
  bool is_pinged_ = false;

  Part part_ = Part::kSizes;
  size_t filled_ = 0;  // of that
  bool is_announced_ = false;
  MessageSizes sizes_{};
  Buffer head_;
  Buffer payload_;

  std::deque<Arrived> arrived_;
  std::optional<Error> failure_;  // after those
};

}  // namespace gangway::net
