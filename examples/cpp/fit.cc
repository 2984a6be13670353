// A site in C++ that moves 1,000 weights towards 1.
//
//   fit 127.0.0.1:7401 my-run/credentials/sites/north/site-1.pem
#include <headwater/site.h>

#include <chrono>
#include <iostream>
#include <thread>

using namespace std::chrono_literals;

namespace {

int Fail(const headwater::Error& error) {
  std::cerr << error.message << '\n';
  return 1;
}

}  // namespace

int main(int count, char** words) {
  if (count != 3) return Fail({.message = "usage: fit HOST:PORT CREDENTIALS"});
  std::vector<float> weights(1000);
  const headwater::Tensor tensor{.spec = {.name = "weights", .shape = {weights.size()}},
                                 .data = weights.data(),
                                 .count = weights.size()};
  // A step moves each weight by at most 0.02.
  auto joined = headwater::Site::Join(
      {.hub = {words[1], words[2]}, .tensors = {tensor}, .largest_step = 0.02});
  if (!joined.ok()) return Fail(joined.error());
  headwater::Site& site = **joined;
  // This loop has no weight decay.
  if (auto status = site.ReportDecay({}); !status.ok()) return Fail(status.error());

  for (int step = 0; step < 100; ++step) {
    site.BeforeUpdate();
    std::this_thread::sleep_for(20ms);  // Stands for the forward and backward passes.
    for (float& weight : weights) weight += 0.02F * (1 - weight);
    if (auto status = site.Step(/*tokens=*/1); !status.ok()) return Fail(status.error());
  }

  if (auto status = site.Leave(); !status.ok()) return Fail(status.error());
  std::cout << "version " << site.version().number << ": " << weights[0] << '\n';
}
