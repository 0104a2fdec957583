// A load ends although a link is slow, or no two members have the same page.
#include <boost/asio/write.hpp>

#include "etcd/witnesses.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

using asio::ip::tcp;

// A connection on which the end of a large reply never comes in time.
struct SlowLink {
  static constexpr size_t kLargestReply = 512 * 1024;
  tcp::socket client;
  tcp::socket member{loop()};
  size_t reply_bytes = 0;  // since the last request
};

Task<> relay(std::shared_ptr<SlowLink> link, bool is_reply) {
  tcp::socket& from = is_reply ? link->member : link->client;
  tcp::socket& to = is_reply ? link->client : link->member;
  std::string bytes(16384, '\0');
  try {
    while (link->reply_bytes < SlowLink::kLargestReply) {
      const size_t size = co_await from.async_read_some(asio::buffer(bytes), asio::use_awaitable);
      link->reply_bytes = is_reply ? link->reply_bytes + size : 0;
      co_await asio::async_write(to, asio::buffer(bytes, size), asio::use_awaitable);
    }
  } catch (const std::exception&) {
    to.close();
  }
}

Task<> serve_slowly(tcp::acceptor& acceptor, tcp::endpoint member) {
  for (;;) {
    auto link = std::make_shared<SlowLink>(co_await acceptor.async_accept(asio::use_awaitable));
    co_await link->member.async_connect(member, asio::use_awaitable);
    for (const bool is_reply : {false, true}) spawn("relaying", relay(link, is_reply));
  }
}

TEST(Etcd, ALoadEndsBehindASlowLink) {
  StoreCluster cluster(1);
  run([&]() -> Task<> {
    co_await cluster.healthy(1);
    for (int batch = 0; batch < 32; ++batch) {
      Transaction put;
      for (int i = 0; i < 125; ++i)
        put.writes[fmt::format("/records/{}-{}", batch, i)] = std::string(200, 'x');
      co_await cluster.etcd().transact(put, 60s);
    }
    const auto [name, address] = *cluster.members().begin();
    const size_t colon = address.rfind(':');
    const tcp::endpoint member(asio::ip::make_address(address.substr(0, colon)),
                               std::stoi(address.substr(colon + 1)));
    auto& acceptor =
        StoreCluster::forever<tcp::acceptor>(loop(), tcp::endpoint(member.address(), 0));
    spawn("being a slow link", serve_slowly(acceptor, member));
    const std::string slow =
        fmt::format("{}:{}", address.substr(0, colon), acceptor.local_endpoint().port());
    auto& etcd = StoreCluster::forever<Client>(cluster.credentials(0), Members{{name, slow}});

    size_t records = 0;
    const auto load = [&]() -> Task<> {
      co_await etcd.read_all([&](const std::vector<Entry>& page) {
        for (const Entry& entry : page) records += entry.key.starts_with("/records/");
      });
    };
    for (const Time deadline = now() + 90s; co_await try_await(load()) && now() < deadline;)
      co_await sleep(100ms);
    EXPECT_EQ(records, 4000);
  });
}

Task<Page> read_from(std::vector<Page> pages) {
  Witnesses witnesses({0, 1, 2}, 3);
  co_return co_await witnesses.read(
      [pages](size_t member, Time) -> Task<Page> { co_return pages[member]; });
}

// No checksum covers a revision. The second member also lacks a record, so its page goes further.
TEST(Etcd, ALoadTakesEachRecordFromTwoMembersIfNoTwoPagesAreTheSame) {
  run([&]() -> Task<> {
    const Entry a{"a", "1", 1}, b{"b", "2", 2}, c{"c", "3", 3}, d{"d", "4", 4};
    const Page sound{{a, b, c}, true};
    std::vector<Page> pages{sound, {{a, c, d}, false}, sound};
    pages[0].entries[0].revision ^= 64;
    pages[1].entries[1].revision ^= 64;
    Page page;
    EXPECT_FALSE(co_await try_await(read_from(pages), page));
    EXPECT_EQ(page, sound);

    pages[0].entries[1].revision ^= 64;  // now no two agree on "b"
    EXPECT_TRUE(co_await try_await(read_from(pages), page));
  });
}

}  // namespace
}  // namespace gangway::etcd
