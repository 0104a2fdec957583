#include "move/device_state.h"

#include "base/pool.h"
#include "page/compression.h"

namespace gangway::move {
namespace {

constexpr uint64_t kPieceBytes = kMiB;
constexpr size_t kPiecesAtOnce = 16;

size_t count_pieces(uint64_t bytes) { return bytes == 0 ? 1 : (bytes - 1) / kPieceBytes + 1; }

}  // namespace

Task<Buffer> send_device_state(net::Connection& destination, std::string_view state,
                               Time deadline) {
  Buffer first;
  co_await for_each_index(count_pieces(state.size()), kPiecesAtOnce, [&](size_t number) -> Task<> {
    const auto pack = [&] {
      const Bytes plain = as_bytes(state.substr(number * kPieceBytes, kPieceBytes));
      return page::compress(Buffer::copy_of(plain), page::Effort::kCore);
    };
    Buffer packed = co_await compute().run(pack, Priority::kUrgent);
    if (number == 0) {
      first = std::move(packed);
      co_return;
    }
    if (now() >= deadline) throw Error(Error::kUnknown, "its device state is late");
    proto::StatePiece piece;
    piece.set_number(number);
    piece.set_device_state_bytes(state.size());
    co_await destination.call_with<proto::Done>(piece, std::move(packed), deadline - now());
  });
  co_return first;
}

size_t ArrivingState::size_of(uint32_t number, uint64_t total, const Buffer& packed) const {
  if (total > max_bytes_ || number >= count_pieces(total) || packed.size() > kPieceBytes)
    throw Error(Error::kInvalid, "its device state is too large, or a piece lies outside it");
  return std::min(kPieceBytes, total - number * kPieceBytes);
}

Task<> ArrivingState::add(proto::StatePiece piece, Buffer packed) {
  const size_t size = size_of(piece.number(), piece.device_state_bytes(), packed);
  const auto unpack = [&] { return page::decompress(packed, size); };
  Buffer plain = co_await compute().run(unpack, Priority::kUrgent);
  pieces_[piece.number()] = std::move(plain);
}

// The root shows whether these are the right pieces.
Task<std::string> ArrivingState::finish(const proto::Finalize& final_message, Buffer packed) {
  const uint64_t total = final_message.device_state_bytes();
  std::string state(as_text(page::decompress(packed, size_of(0, total, packed)).span()));
  const auto pieces = std::exchange(pieces_, {});
  const auto join = [&] {
    state.reserve(total);
    for (uint32_t i = 1; i < count_pieces(total) && pieces.contains(i); ++i)
      state += as_text(pieces.at(i).span());
  };
  if (state.size() < total) co_await compute().run(join, Priority::kUrgent);
  if (state.size() != total) throw Error(Error::kInvalid, "its device state lacks a piece");
  co_return state;
}

}  // namespace gangway::move
