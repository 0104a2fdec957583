#include "api/image.h"

#include "control/state/own_uplink.h"
#include "page/digest_table.h"
#include "proto/vault.pb.h"

namespace gangway::api {
namespace {

constexpr uint64_t kPagesAtOnce = 1024;

class ImageReader {
 public:
  ImageReader(net::Network& network, ImageSource source)
      : network_(network), source_(std::move(source)), table_(source_.memory_bytes() / kPageSize) {}
  ~ImageReader() {
    if (connection_) connection_->close("the image has been read");
  }

  // Fetches the next piece, unless it is already here.
  Task<> read_ahead() {
    // Replicas may be damaged in different places, so each piece is asked of every holder.
    for (int failures = 0; piece_.empty();) {
      const std::optional<Error> failure = co_await try_await(ask_holder());
      if (!failure) break;
      if (connection_) std::exchange(connection_, nullptr)->close(failure->what());
      holder_ = (holder_ + 1) % source_.holders_size();
      if (++failures < source_.holders_size()) continue;
      // The holder's error kind is not passed on. That this holder lacks the log does not mean that
      // there is no image: it may have moved to another holder meanwhile.
      throw Error(Error::kConflict, "no holder of the image could send it ({}); try again",
                  failure->what());
    }
  }

  Task<Buffer> next() {
    co_await read_ahead();
    co_return std::exchange(piece_, {});
  }

 private:
  Task<> ask_holder() {
    const ImageSource::Holder& holder = source_.holders(holder_);
    // Its own connection, since the holder paces it under the rack's cap.
    if (!connection_) connection_ = co_await network_.dial(holder.name(), holder.address());
    if (!source_.to_rack().empty()) control::OwnUplink::leave_uncharged(*connection_);
    proto::ReadImage request;
    *request.mutable_image() = source_.image();
    request.set_to_rack(source_.to_rack());
    request.set_first_page(next_page_);
    request.set_pages(std::min(kPagesAtOnce, source_.memory_bytes() / kPageSize - next_page_));
    const auto reply = co_await connection_->call_with<proto::ImagePages>(request, {});
    if (reply.payload.size() != request.pages() * kPageSize) {
      throw Error(Error::kCorrupt, "{} has an image of another size", holder.name());
    }
    const auto hashes =
        co_await compute().run([&] { return page::hash_pages(reply.payload.span()); });
    for (size_t i = 0; i < hashes.size(); ++i) table_.set(next_page_ + i, hashes[i]);
    if (next_page_ + hashes.size() == table_.size()) co_await check_root(reply.body.device_state());
    next_page_ += request.pages();
    piece_ = reply.payload;
  }

  // A holder may be hostile. The last piece is held back, so that a wrong image is never whole.
  Task<> check_root(const std::string& device_state) {
    const page::Digest of_state = page::sha256(as_bytes(device_state));
    if (co_await table_.has_stored_root(source_.image().root(), of_state)) co_return;
    throw Error(Error::kCorrupt, "the image that the holders sent does not match its root");
  }

  net::Network& network_;
  const ImageSource source_;
  page::DigestTable table_;
  int holder_ = 0;
  net::ConnectionPtr connection_;
  PageNumber next_page_ = 0;
  Buffer piece_;
};

}  // namespace

Task<Response> stream_image(net::Network& network, ImageSource source) {
  const uint64_t length = source.memory_bytes();
  const auto reader = std::make_shared<ImageReader>(network, std::move(source));
  co_await reader->read_ahead();  // while a failure can still be told as one
  co_return Response{.content_type = "application/octet-stream",
                     .length = length,
                     .next_piece = [reader] { return reader->next(); }};
}

}  // namespace gangway::api
