"""One worker. It trains the click model on the cluster at $EMBEDPS_ADDRESS, and prints the test AUC as JSON.

torchrun --standalone --nproc-per-node 4 examples/movielens/train.py
"""

import argparse
import json
import warnings

import torch
from torch import distributed
from torch.nn.parallel import DistributedDataParallel

import embedps
import embedps.torch
import model as click
from data import MovieLens


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--separate", action="store_true", help="each worker pushes its own gradients")
    options = parser.parse_args()
    seed = options.seed
    distributed.init_process_group("gloo")
    rank, workers = distributed.get_rank(), distributed.get_world_size()
    data = MovieLens()

    with embedps.connect() as client:
        embeddings = click.embedps_embeddings(client, seed)
        model = click.ClickModel(embeddings, seed)
        # Adam updates the dense layers. Its step pushes the rows' gradients to the tables' optimizer.
        parallel = DistributedDataParallel(model)
        optimizer = torch.optim.Adam(model.parameters(), click.DENSE_LR)
        # A row then takes one step of Adagrad for the whole batch, and not one for each worker.
        embedps.torch.attach(optimizer, merge_ranks=not options.separate)

        batches = data.batches(seed, click.EPOCHS, click.BATCH_SIZE, rank, workers)
        for step, batch in enumerate(
            embedps.torch.prefetch(batches, lambda batch: {embeddings: batch[0]}), 1
        ):
            optimizer.zero_grad()
            click.loss(parallel, batch).backward()
            optimizer.step()
            if rank == 0 and step % click.STEPS_BETWEEN_TESTS == 0:
                with warnings.catch_warnings():
                    # The test's rows are pulled on the spot, on purpose.
                    warnings.filterwarnings("ignore", ".* not prefetched")
                    print(json.dumps({"step": step, "auc": click.auc(model, data.test)}), flush=True)
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()
