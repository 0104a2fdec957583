#include "net/message_reader.h"

#include "net/parse.h"
#include "net/tls_stream.h"

namespace gangway::net {

Task<Message> MessageReader::read(std::function<void(size_t)> on_size) {
  MessageSizes sizes{};
  co_await read_chunks(bytes_of(sizes));
  if (uint64_t{sizes[0]} + sizes[1] > kMaxMessageBytes) {
    throw Error(Error::kInvalid, "it sent a message of over {} bytes", kMaxMessageBytes);
  }
  on_size(held_bytes_ = sizes[0] + sizes[1]);
  const Buffer head(sizes[0]);
  Message message{.payload = Buffer(sizes[1])};
  co_await read_chunks(head.span());
  co_await read_chunks(message.payload.span());
  held_bytes_ = 0;
  if (parse_from_peer(as_text(head.span()), message.envelope)) co_return message;
  throw Error(Error::kInvalid, "it sent a malformed message");
}

Task<> MessageReader::read_chunks(MutableBytes into) {
  while (!into.empty()) {
    while (chunk_left_ == 0) {
      uint32_t length = 0;
      co_await stream_.read(bytes_of(length));
      if (length == kPing) writer_.signal(kPong);
      if (length != kPing && length != kPong) chunk_left_ = length;
    }
    const size_t count = std::min<size_t>(into.size(), chunk_left_);
    co_await stream_.read(into.first(count));
    into = into.subspan(count);
    chunk_left_ -= count;
  }
}

}  // namespace gangway::net
