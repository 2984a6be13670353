#include "hub/copies/lender.h"

#include <future>
#include <list>

#include "base/convert.h"
#include "hub/copies/loan.h"
#include "store/machine_disk.h"

namespace headwater {
namespace {

constexpr Duration kPoll = std::chrono::milliseconds(20);

class Lender {
 public:
  Lender(const std::stop_token& stop, const HubOptions& options, const Peers::LoanRequest& request,
         const NewsSource& news)
      : stripe_(request.stripe),
        files_(options.data_dir, options.machine, request.stripe),
        news_(news),
        loan_(stop, request.link) {}

  void Run() {
    while (!loan_.over()) {
      const proto::Loan message = loan_.Await().value_or(proto::Loan());
      if (message.has_want_stock()) SendStock();
      if (message.has_want_news()) SendNews(message.want_news());
      if (message.has_want()) SendShards(message.want());
    }
  }

 private:
  void SendStock() {
    std::vector<OfferedPayload> stock;
    for (const StoredPayload& found : files_.List()) {
      if (found.sealed) stock.push_back({found.id, *found.sealed});
    }
    proto::Loan answer;
    *answer.mutable_stock()->mutable_offers() = ToProto(stock);
    loan_.Send(std::move(answer));
  }

  void SendNews(LedgerIndex first_entry) {
    proto::Loan answer;
    proto::Loan::News& told = *answer.mutable_news();
    if (const std::optional<CopyNews> news = news_(stripe_, first_entry)) {
      *told.mutable_chain() = ToProto(news->list.chain);
      *told.mutable_history() = ToProto(news->list.history);
      told.set_checkpoint_bytes(news->list.checkpoint_bytes);
      told.mutable_held()->Add(news->list.held.begin(), news->list.held.end());
      told.mutable_manifests()->Add(news->manifests.begin(), news->manifests.end());
    }
    loan_.Send(std::move(answer));
  }

  void SendShards(const proto::Loan::Want& want) {
    on_the_way_ = 0;
    for (int gap = 0; gap < want.gaps_size(); ++gap) {
      const Digest name = FromProto(want.gaps(gap).name());
      const std::unique_ptr<PayloadStore> store = files_.Open(name);
      for (const std::uint32_t shard : want.gaps(gap).shards()) {
        const Result<Bytes> bytes = store->Get(name, shard);
        if (bytes.ok() && !SendShard(static_cast<std::uint32_t>(gap), shard, *bytes)) return;
      }
    }
    proto::Loan end;
    end.set_sent_all(true);
    loan_.Send(std::move(end));
  }

  bool SendShard(std::uint32_t gap, std::uint32_t shard, ByteView rest) {
    do {
      while (on_the_way_ >= Loan::kWindowBytes) {
        const std::optional<proto::Loan> credit = loan_.Await();
        if (!credit) return false;
        on_the_way_ -= std::min(on_the_way_, credit->taken());
      }
      const ByteView bytes = rest.first(std::min(rest.size(), Loan::kPieceBytes));
      rest = rest.subspan(bytes.size());
      on_the_way_ += bytes.size();
      proto::Loan message;
      proto::Loan::Piece& piece = *message.mutable_piece();
      piece.set_gap(gap);
      piece.set_shard(shard);
      piece.set_bytes(TextOf(bytes));
      piece.set_bytes_left(rest.size());
      loan_.Send(std::move(message));
    } while (!rest.empty());
    return !loan_.over();
  }

  const StripeId stripe_;
  const StripeFiles files_;
  const NewsSource& news_;
  Loan loan_;
  std::uint64_t on_the_way_ = 0;
};

}  // namespace

void Lend(const std::stop_token& stop, const HubOptions& options, Peers& peers,
          const NewsSource& news) {
  std::list<std::future<void>> loans;
  while (Rest(stop, kPoll)) {
    loans.remove_if(
        [](const auto& loan) { return loan.wait_for(Duration()) == std::future_status::ready; });
    while (const std::optional<Peers::LoanRequest> request = peers.TakeLoan()) {
      loans.push_back(std::async(std::launch::async, [&, request = *request] {
        Lender(stop, options, request, news).Run();
      }));
    }
  }
}

}  // namespace headwater
