"""Other systems under the job of `embedps bench`. `job` drives them; each other module sets one up."""
